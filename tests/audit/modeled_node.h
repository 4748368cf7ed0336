// A node with the real AuditCursor, AuditTrail and ClockVote, and with a model of its log and its saved
// state.
#pragma once

#include <sys/resource.h>

#include <csignal>

#include "audit/audit_cursor.h"
#include "peer/clock_vote.h"
#include "tests/audit/audit_fixture.h"

namespace ftnat::audit {

constexpr std::uint32_t kModeledPortCount = 5;

struct ModeledBatch : BatchEvents {
  std::array<std::uint32_t, kModeledPortCount> holders{};  // After the batch.
};

// From the bootstrap on. Element 0 is no batch, and identifies the group.
using ModeledLog = std::vector<std::shared_ptr<const ModeledBatch>>;

struct SavedState {
  GroupId group_id = 0;
  ModeledLog log;  // Empty if there is no state.
  std::size_t snapshot_batch = 0;
  std::vector<std::uint8_t> cursor;
};

class ModeledNode final : public Clock {
 public:
  explicit ModeledNode(const WallTimeMs& true_time_ms) : true_time_ms_(true_time_ms) {}

  [[nodiscard]] MonotonicNs get_monotonic_ns() const override {
    return convert_ms_to_ns((true_time_ms_ - kStartMs).get_value());
  }
  [[nodiscard]] WallTimeMs get_wall_time_ms() const override { return true_time_ms_ + clock_offset_ms; }

  // As storage::load_saved_state().
  void start_process(NodeIndex self) {
    trail = std::make_unique<AuditTrail>(options);
    cursor_ = std::make_unique<AuditCursor>();
    vote = peer::ClockVote(self);
    log = saved.log;
    group_id_ = saved.group_id;
    branch_id = 0;
    if (log.empty()) return skip_to({}, true);
    delivered_batch_ = saved.snapshot_batch;
    cursor_->restore_state(saved.cursor, log[delivered_batch_]->header.position);
    for (int round = 0; round < 2; ++round) {
      skip_to(log[delivered_batch_]->header.position, true);
      trail->set_group(describe_group(), true);
      deliver_batches();
    }
  }

  // Receives the batches that it lacks, or else a snapshot.
  void follow_log(const ModeledLog& group_log, GroupId group_id, bool prefers_snapshot) {
    if (log.empty() && group_log.size() == 1) {
      delivered_batch_ = 0;
    } else if (prefers_snapshot || log.empty() || log.size() > group_log.size() ||
               log.back() != group_log[log.size() - 1]) {
      skip_to(group_log.back()->header.position, false);
      delivered_batch_ = group_log.size() - 1;
      branch_id = 0;
      extends_saved_log_ = false;
    } else if (group_log.size() > log.size()) {
      branch_id = group_log.back()->header.get_branch_id();
    }
    log = group_log;
    group_id_ = group_id;
  }

  // The whole log is committed.
  void deliver_batches() {
    if (!trail->has_group()) trail->set_group(describe_group(), false);
    while (delivered_batch_ + 1 < log.size()) {
      const ModeledBatch& batch = *log[++delivered_batch_];
      const auto is_recovery = [](const auto& later) { return later->header.follows_recovery(); };
      if (!batch.header.follows_recovery() &&
          std::ranges::any_of(std::span(log).subspan(delivered_batch_), is_recovery)) {
        cursor_->hold_batch(batch);
        continue;
      }
      for (const BatchEvents& held : cursor_->advance_to(batch.header))
        trail->append(held.header, held.events);
      trail->append(batch.header, batch.events);
    }
  }

  // Calls function() while, if the disk is full, no file can grow past a few bytes.
  void use_disk(const std::function<void()>& function) const {
    rlimit limit{};
    getrlimit(RLIMIT_FSIZE, &limit);
    const rlimit lowered{is_disk_full ? 100 : limit.rlim_max, limit.rlim_max};
    const auto handler = std::signal(SIGXFSZ, SIG_IGN);
    setrlimit(RLIMIT_FSIZE, &lowered);
    function();
    setrlimit(RLIMIT_FSIZE, &limit);
    std::ignore = std::signal(SIGXFSZ, handler);
  }

  void write_log() {
    if (!is_disk_full && extends_saved_log_ && !saved.log.empty()) saved.log = log;
  }

  // A periodic snapshot, whose cut is up to lag_count batches old.
  void write_snapshot(std::size_t lag_count) {
    const std::uint64_t ticket = trail->request_flush();
    use_disk([this] { trail->write_queue(); });
    if (trail->is_flushed(ticket) && !is_disk_full)
      save_state(log.size() - std::min(lag_count, log.size() - 2));
  }

  // The snapshot succeeds even if the audit trail's disk is full.
  void stop_cleanly() {
    for (const auto& batch : std::span(log).subspan(delivered_batch_ + 1)) cursor_->hold_batch(*batch);
    save_state(log.size());
    use_disk([this] { trail->finish(); });
    end_process();
  }

  void end_process() {
    trail.reset();
    extends_saved_log_ = true;
  }

  static Endpoint get_endpoint(std::uint32_t port_index) {
    return port_index == kStaticPortIndex ? Endpoint{get_block_endpoint(0).address, 80}
                                          : get_block_endpoint(port_index);
  }

  static constexpr std::uint32_t kStaticPortIndex = 0;  // The others are blocks.

  AuditOptions options;
  std::unique_ptr<AuditTrail> trail;  // Null while the node is down.
  peer::ClockVote vote{0};
  ModeledLog log;
  std::uint64_t branch_id = 0;  // As BatchLog::get_branch_id().
  SavedState saved;
  WallTimeMs clock_offset_ms = 0;
  bool is_disk_full = false;

 private:
  [[nodiscard]] AuditGroup describe_group() const {
    return {group_id_, {{get_endpoint(kStaticPortIndex), packet::Protocol::kTcp}}};
  }

  void skip_to(LogPosition position, bool is_from_disk) {
    trail->skip_to(cursor_->skip_to(position, is_from_disk));
  }

  void save_state(std::size_t log_size) {
    saved = {group_id_, log, log_size - 1, cursor_->encode_state()};
    saved.log.resize(log_size);
    extends_saved_log_ = true;
  }

  const WallTimeMs& true_time_ms_;
  std::unique_ptr<AuditCursor> cursor_;
  GroupId group_id_ = 0;
  std::size_t delivered_batch_ = 0;
  bool extends_saved_log_ = true;
};

}  // namespace ftnat::audit
