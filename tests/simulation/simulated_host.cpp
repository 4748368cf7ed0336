#include "tests/simulation/simulated_host.h"

#include "recovery/replayer.h"
#include "recovery/snapshot_loader.h"
#include "tests/simulation/process.h"

namespace ftnat::simulation {
namespace {

constexpr MonotonicNs kFetchTimeoutNs = 200 * group::kMillisecondNs;

// Six port blocks for eight subscribers.
nat::NatLayout create_layout() { return {{{Ipv4Address{0x64400000}, 29}}, nat::kDynamicPortCount / 6, 64}; }

}  // namespace

SimulatedHost::SimulatedHost(World& world, Process& process, NodeIndex self)
    : world_(world),
      process_(process),
      self_(self),
      log_(world.settings.log_bytes),
      state_(create_layout(), kWorkerCount + 1),
      disk_(world.machines[self].disk, [&process] { process.reach_fault_point(); }),
      log_id_(world.scheduler.draw_word()),
      executors_{nat::Executor(state_, sequencer_.get_stream(0), 0),
                 nat::Executor(state_, sequencer_.get_stream(1), 1)} {}

std::optional<group::CleanStopState> SimulatedHost::load_disk() {
  log_.reset(store_.load(state_).position);
  applied_batch_ = folded_batch_ = written_batch_ = log_.get_last_batch();
  const std::vector<std::uint8_t> saved = store_.take_clean_stop();
  if (saved.size() != sizeof(group::CleanStopState)) return std::nullopt;
  return load_unaligned<group::CleanStopState>(saved.data());
}

void SimulatedHost::save_clean_stop(const std::optional<group::CleanStopState>& state) {
  if (!state) return;
  replay_log();
  begin_snapshot();
  finish_snapshot();
  store_.save_clean_stop(get_object_bytes(*state));
}

void SimulatedHost::report_stored() {
  if (status_ == group::StateStatus::kReady) world_.checker.record_stored(self_, log_.get_position());
}

void SimulatedHost::set_committed_batch(BatchIndex batch) {
  if (process_.has_exited()) return;
  committed_batch_ = batch;
  world_.checker.record_commit(log_.get_position(), batch);
}

void SimulatedHost::set_durable_batch(BatchIndex batch, BatchIndex newest_synced_batch) {
  if (process_.has_exited()) return;
  if (std::max(batch, newest_synced_batch) > committed_batch_ ||
      (batch < durable_batch_ && status_ != group::StateStatus::kLoading))
    throw Violation(fmt::format("the durable batch goes from {} to {}", durable_batch_, batch));
  durable_batch_ = batch;
}

bool SimulatedHost::fetch_state(NodeIndex primary, LogPosition position) {
  if (epoch_ != 0) throw Violation("fetch_state() was called on a primary");
  if (world_.scheduler.draw_percent(30)) return false;
  world_.trace("node {} fetches ({}, {}) from node {}", self_, position.epoch, position.batch, primary);
  status_ = group::StateStatus::kLoading;
  log_.reset(position);
  committed_batch_ = 0;
  open_snapshot_.reset();
  fetch_ = std::make_shared<Transfer>(Transfer{primary, world_.scheduler.get_time_ns() + kFetchTimeoutNs});
  world_.handle_transition(self_);
  return true;
}

bool SimulatedHost::run_background_work() {
  const group::StateStatus status = status_;
  if (fetch_) advance_fetch();
  if (status_ != group::StateStatus::kReady || world_.scheduler.get_time_ns() < replay_resume_ns_)
    return status_ != status;
  // A cold standby replays only to make room in its log.
  if (world_.settings.max_replay_ns == 0 ||
      log_.count_bytes_after(applied_batch_) > log_.get_capacity_bytes() / 4) {
    replay_log();
  }
  fold_counters();
  advance_uploads();
  if (is_working_ && world_.scheduler.get_time_ns() >= next_fence_ns_) raise_fence();
  // A real node keeps an uncommitted batch for the audit trail and the disk.
  log_.release_batches(std::max(log_.get_released_batch(), std::min(folded_batch_, committed_batch_)));
  write_disk();
  return status_ != status || epoch_ != 0;
}

void SimulatedHost::advance_fetch() {
  Transfer& transfer = *fetch_;
  const std::shared_ptr<Process>& source = world_.machines[transfer.source].process;
  const bool is_connected =
      source && !world_.links[transfer.source][self_].is_cut && !world_.links[self_][transfer.source].is_cut;
  if (is_connected && !std::exchange(transfer.is_requested, true)) {
    Upload& upload = source->get_host().uploads_[self_];
    upload.scanner.reset();
    upload.transfer = fetch_;
  }
  if (is_connected && transfer.is_complete) {
    const LogPosition cut =
        recovery::parse_snapshot_info(transfer.bytes).value_or(recovery::SnapshotInfo()).position;
    if (log_.can_extend(cut)) {
      recovery::SnapshotLoader(state_).load_snapshot(transfer.bytes);
      if (!state_.rebuild_derived_state(1)) throw Violation("the rows of a snapshot contradict each other");
      applied_batch_ = folded_batch_ = written_batch_ = cut.batch;
      log_id_ = world_.scheduler.draw_word();
      next_snapshot_ns_ = 0;
      status_ = group::StateStatus::kReady;
      fetch_.reset();
      return;
    }
  }
  if (world_.scheduler.get_time_ns() < transfer.deadline_ns) return;
  status_ = group::StateStatus::kMissing;
  fetch_.reset();
}

std::vector<log::BatchView> SimulatedHost::get_batches(BatchIndex after, BatchIndex last) const {
  if (after + 1 < log_.get_first_batch())
    throw Violation(fmt::format("P2: the log lacks batch {}", after + 1));
  std::vector<log::BatchView> batches;
  for (BatchIndex index = after + 1; index <= last; ++index) batches.push_back(log_.get_batch(index));
  return batches;
}

void SimulatedHost::replay_log() {
  if (applied_batch_ == log_.get_last_batch()) return;
  if (!recovery::Replayer(state_).replay(get_batches(applied_batch_, log_.get_last_batch()))) {
    throw Violation(fmt::format("P2: replay diverges on node {} after batch {}", self_, applied_batch_));
  }
  applied_batch_ = log_.get_last_batch();
}

void SimulatedHost::fold_counters() {
  ftnat::recovery::fold_counters(state_.counters, get_batches(folded_batch_, applied_batch_));
  folded_batch_ = applied_batch_;
}

void SimulatedHost::write_disk() {
  if (world_.scheduler.get_time_ns() < disk_resume_ns_) return;
  const BatchIndex last_batch = std::min(committed_batch_, log_.get_last_batch());
  if (written_batch_ + 1 >= log_.get_first_batch() && written_batch_ < last_batch &&
      world_.scheduler.draw_percent(20)) {
    std::vector<std::uint8_t> bytes;
    for (const log::BatchView batch : get_batches(written_batch_, last_batch)) {
      std::ranges::copy(batch.get_bytes(), std::back_inserter(bytes));
    }
    written_batch_ = last_batch;
    store_.append_log(log_id_, bytes, last_batch);
    if (world_.scheduler.draw_percent(50)) store_.sync_log();
  }
  const bool is_at_cut =
      applied_batch_ == log_.get_last_batch() && !(epoch_ != 0 && sequencer_.has_records());
  const bool has_gap = written_batch_ + 1 < log_.get_first_batch() || store_.has_log_gap();
  if (!open_snapshot_ && is_at_cut && (has_gap || world_.scheduler.get_time_ns() >= next_snapshot_ns_))
    begin_snapshot();
  if (open_snapshot_ && open_snapshot_->position.batch <= committed_batch_) finish_snapshot();
}

void SimulatedHost::begin_snapshot() {
  open_snapshot_.reset();
  if (applied_batch_ == 0) return;
  fold_counters();
  const BatchIndex base_batch = store_.get_snapshot_base(log_id_, log_id_);
  if (base_batch == applied_batch_) return;
  recovery::SnapshotScanner scanner(
      state_, self_, {.position = log_.get_position(), .base_batch = base_batch, .slot_layout_id = log_id_});
  store_.begin_snapshot();
  for (Bytes chunk = scanner.scan_chunk(); !chunk.empty(); chunk = scanner.scan_chunk())
    store_.append_snapshot_chunk(chunk);
  open_snapshot_ = scanner.get_info();
}

void SimulatedHost::finish_snapshot() {
  if (!open_snapshot_) return;
  store_.finish_snapshot(log_id_, *open_snapshot_);
  written_batch_ = std::max(written_batch_, open_snapshot_->position.batch);
  open_snapshot_.reset();
  next_snapshot_ns_ =
      world_.scheduler.get_time_ns() + world_.scheduler.draw_between(50, 500) * group::kMillisecondNs;
}

}  // namespace ftnat::simulation
