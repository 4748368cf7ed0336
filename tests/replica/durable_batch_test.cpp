// Takes the image of a power loss before every write of a replica, through snapshots, disk errors and
// fetches. The two disk tasks and the real audit trail run on threads, so that their writes interleave.
#include <sys/resource.h>

#include <csignal>
#include <set>

#include "audit/audit_trail.h"
#include "node/task_thread.h"
#include "tests/replica/disk_replica.h"

namespace ftnat::replica {
namespace {

using Operation = FaultyDisk::Operation;
// A block changes hands at most a few times in one batch, so the multiplicity is left out.
using RecordSet = std::set<std::tuple<BatchIndex, nat::NatEventKind, Ipv4Address, std::uint16_t>>;

void add_record(RecordSet& records, BatchIndex batch, const nat::NatEvent& event) {
  if (event.kind == nat::NatEventKind::kPortsAllocated || event.kind == nat::NatEventKind::kPortsReleased)
    records.emplace(batch, event.kind, event.external_address, event.first_port);
}

void add_records(RecordSet& records, log::BatchView batch) {
  std::vector<nat::NatEvent> events;
  nat::extract_events(batch, events);
  for (const nat::NatEvent& event : events) add_record(records, batch.get_header().position.batch, event);
}

// While it exists, every write of this process to a real file fails, and so the audit trail's do.
class FileSizeLimit {
 public:
  FileSizeLimit() : previous_handler_(std::signal(SIGXFSZ, SIG_IGN)) {
    check_system_call(getrlimit(RLIMIT_FSIZE, &previous_limit_), "getrlimit");
    const rlimit limit{0, previous_limit_.rlim_max};
    check_system_call(setrlimit(RLIMIT_FSIZE, &limit), "setrlimit");
  }
  FileSizeLimit(const FileSizeLimit&) = delete;
  FileSizeLimit& operator=(const FileSizeLimit&) = delete;
  ~FileSizeLimit() {
    setrlimit(RLIMIT_FSIZE, &previous_limit_);
    static_cast<void>(std::signal(SIGXFSZ, previous_handler_));
  }

 private:
  sighandler_t previous_handler_;
  rlimit previous_limit_{};
};

class DurableBatchTest : public testing::TestWithParam<config::Standby> {
 protected:
  struct PowerLoss {
    simulation::DiskImage image;
    RecordSet audit_records;
    BatchIndex highest_durable_batch;  // That was ever reported.
  };

  DurableBatchTest() {
    threads_ = {node::start_task_thread(replica_->writer, "disk"),
                node::start_task_thread(replica_->writer.get_log(), "disk-log")};
    replica_->fetch_state();
    run_until_durable();
  }

  void TearDown() override {
    run_until_durable();
    stop_recording();
    RecordSet expected_records;
    const log::BatchLog& log = replica_->primary.nat.get_log();
    for (BatchIndex batch = 1; batch <= log.get_last_batch(); ++batch)
      add_records(expected_records, log.get_batch(batch));
    threads_ = {};
    replica_.reset();
    ASSERT_GT(expected_records.size(), 20);
    ASSERT_GT(power_losses_.size(), 20);
    for (PowerLoss& power_loss : power_losses_)
      ASSERT_NO_FATAL_FAILURE(check_restart(power_loss, expected_records));
  }

  void run_batches(int count) {
    for (; count > 0; --count) {
      if (GetParam() == config::Standby::kCold && count % 4 == 1) {
        replica_->fetch_increment();
      } else {
        replica_->append_batch();
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
  }

  void run_until_durable() {
    const BatchIndex batch = replica_->append_batch();
    ASSERT_TRUE(wait_until([&] {
      run_batches(1);
      return replica_->get_synced_batch() >= batch;
    }));
  }

  // Runs batches until the next `operation` has failed.
  void fail_once(Operation operation, int error_number) {
    const auto has_failed = std::make_shared<std::atomic<bool>>(false);
    replica_->disk.set_fault_hook([=](Operation current, const std::string&) {
      if (current == operation && !has_failed->exchange(true))
        throw std::system_error(error_number, std::generic_category());
    });
    ASSERT_TRUE(wait_until([&] {
      run_batches(1);
      return has_failed->load();
    }));
  }

  std::vector<PowerLoss> power_losses_;
  RecordSet required_records_;
  std::mutex recording_mutex_;
  bool is_recording_ = true;
  SystemClock clock_;
  TemporaryDirectory audit_directory_;
  // It writes only when it is flushed.
  audit::AuditTrail audit_trail_{{.directory = audit_directory_.get_path(),
                                  .retention_ms = WallTimeMs{INT64_MAX / 2},
                                  .flush_interval_ms = 3'600'000}};
  std::unique_ptr<DiskReplica> replica_ =
      std::make_unique<DiskReplica>(clock_, audit_trail_, GetParam(), 1, [this] {
        const std::lock_guard guard(recording_mutex_);
        if (is_recording_) record_power_loss();
      });
  std::array<std::jthread, 2> threads_;

 private:
  void stop_recording() {
    const std::lock_guard guard(recording_mutex_);
    is_recording_ = false;
  }

  void record_power_loss() {
    const BatchIndex durable_batch = replica_->get_synced_batch();
    const BatchIndex highest_batch = power_losses_.empty() ? 0 : power_losses_.back().highest_durable_batch;
    RecordSet records;
    for (const audit::AuditFile& file :
         audit::read_audit_directory(audit_directory_.get_path(), audit::kAllAddresses)) {
      for (const audit::AuditRecord& record : file.records) add_record(records, record.batch, record.event);
    }
    power_losses_.push_back(
        {replica_->disk.create_crash_image(), std::move(records), std::max(highest_batch, durable_batch)});
  }

  // A restart adds the records of the batches that it replays to the trail. While a state is retained, the
  // records of a gap in the log have never been on the disk. Any that an earlier restart had must remain.
  void check_restart(PowerLoss& power_loss, const RecordSet& expected_records) {
    simulation::MemoryDisk disk(power_loss.image, [](bool) {});
    nat::NatState state(SampleHistory::get_layout(), 1);
    const auto visit_batch = [&](LogPosition, log::BatchView batch, const nat::NatState&) {
      add_records(power_loss.audit_records, batch);
    };
    recovery::DiskStore(disk).visit_retained_states([&](recovery::DiskStore& retained) {
      retained.load(state, {}, visit_batch);
      state.clear();
    });
    ASSERT_GE(recovery::DiskStore(disk).load(state, {}, visit_batch).position.batch,
              power_loss.highest_durable_batch);
    const bool has_retained_state = recovery::DiskStore(disk).has_retained_state();
    for (const auto& record : expected_records) {
      if (std::get<0>(record) > power_loss.highest_durable_batch) continue;
      if (!has_retained_state || power_loss.audit_records.contains(record)) required_records_.insert(record);
      ASSERT_EQ(power_loss.audit_records.contains(record), required_records_.contains(record))
          << "a record of batch " << std::get<0>(record) << " is lost; the durable batch was "
          << power_loss.highest_durable_batch;
    }
  }
};

TEST_P(DurableBatchTest, SurvivesSnapshotsAndNewHistories) {
  run_batches(120);
  for (const int batch_count : {0, 1, 10, 3}) {
    replica_->fetch_state();
    run_batches(batch_count);
  }
}

TEST_P(DurableBatchTest, SurvivesAFullDisk) {
  run_batches(20);
  fail_once(Operation::kAppend, ENOSPC);
}

TEST_P(DurableBatchTest, SurvivesAFullDiskOnWhichTheAuditTrailFailsToo) {
  run_batches(20);
  const FileSizeLimit limit;
  fail_once(Operation::kAppend, ENOSPC);
  run_batches(120);
}

TEST_P(DurableBatchTest, SurvivesSnapshotsWhileTheAuditTrailFails) {
  const FileSizeLimit limit;
  run_batches(130);
  replica_->fetch_state();
  run_batches(30);
}

TEST_P(DurableBatchTest, SurvivesAnErrorInEachOperation) {
  for (const Operation operation : {Operation::kRenameSync, Operation::kSync, Operation::kCreate,
                                    Operation::kRename, Operation::kRemove}) {
    fail_once(operation, EIO);
    run_until_durable();
    run_batches(10);
  }
}

INSTANTIATE_TEST_SUITE_P(Standbys, DurableBatchTest,
                         testing::Values(config::Standby::kHot, config::Standby::kCold));

}  // namespace
}  // namespace ftnat::replica
