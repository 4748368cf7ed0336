// Writes a node's port audit trail from the committed log, and keeps it complete. See
// docs/internals/audit-trail.md.
#pragma once

#include <deque>
#include <mutex>
#include <semaphore>

#include "audit/audit_backfill.h"
#include "audit/audit_reserve.h"
#include "audit/audit_retention.h"
#include "audit/audit_sink.h"
#include "base/clock.h"
#include "base/file_descriptor.h"
#include "base/futex_condition.h"

namespace ftnat::audit {

struct AuditOptions {
  std::filesystem::path directory;
  std::optional<DirectoryOwner> owner;  // For the owner file.
  WallTimeMs retention_ms = 0;
  // The other nodes. open_channel throws std::runtime_error if the peer is unreachable.
  std::vector<NodeIndex> peers;
  std::function<std::unique_ptr<peer::BlockingChannel>(NodeIndex)> open_channel;
  std::uint8_t channel_tag = kAuditChannelTag;
  const Clock* clock = &kSystemClock;  // For the wall time.
  std::size_t max_queued_record_count = std::size_t{1} << 22;
  std::size_t rotation_record_count = std::size_t{1} << 21;
  std::uint32_t flush_interval_ms = 200;
  std::uint32_t write_timeout_ms =
      10'000;  // After this long in one round of writes, the disk counts as failed.
  std::uint32_t maintenance_interval_ms = 60'000;  // Of backfill, retention and verification, without a gap.
  // The least size of a preallocated file for the records that a full disk has refused.
  std::size_t reserve_bytes = std::size_t{16} << 20;
  bool has_threads = true;  // If not, the owner calls write_queue(), run_maintenance_pass() and finish().
  // The rest is for the export. The writer reports the last batch of each block that it has written.
  std::function<void(LogPosition)> on_write = [](LogPosition) {};
  // Each maintenance pass reports all files. is_backfilled: no reachable peer had any more.
  std::function<void(const std::vector<GroupFiles>&, bool is_backfilled)> on_files_listed;
  RetentionHooks retention_hooks;
};

class AuditTrail final : public AuditSink {
 public:
  // Starts two threads, which inherit the caller's CPU affinity.
  explicit AuditTrail(AuditOptions options);
  // Writes what is queued.
  ~AuditTrail() override;

  void append(const log::BatchHeader& header, std::span<const nat::NatEvent> events) override;
  void skip_to(LogPosition position) override;
  void set_predecessor_branch(Epoch branch_id) override;
  void set_group(AuditGroup group, bool is_from_disk) override;
  [[nodiscard]] bool has_group() const override { return group_ != nullptr; }
  std::uint64_t request_flush() override;
  [[nodiscard]] bool is_flushed(std::uint64_t ticket) const override;
  [[nodiscard]] bool lacks_records() const override;
  [[nodiscard]] const AuditStatistics& get_statistics() const override { return statistics_; }

  // Any thread. Waits up to 500 ms, and returns whether the batches that append() has queued are durable.
  bool flush();
  // Any thread. `request` is the channel's first message, which starts with a channel tag.
  void serve_backfill(peer::BlockingChannel& channel, Bytes request);

  // The steps of the writer thread: one round of writes, and the last one.
  void write_queue();
  void finish();
  // The step of the maintenance thread: backfill, verification and retention. Returns whether the next one
  // can wait for the maintenance interval.
  bool run_maintenance_pass(const std::stop_token& stop_token = {});

 private:
  using GroupPointer = std::shared_ptr<const AuditGroup>;
  struct QueuedBlock {
    AuditBlock block;    // It has one span.
    GroupPointer group;  // Null until set_group().
    bool is_in_reserve = false;
  };

  [[nodiscard]] bool is_after_downtime(const AuditTime& time) const;
  void add_static_ports(std::span<const nat::NatEvent> events);
  void request_backfill(LogPosition limit);
  void run_writer(const std::stop_token& stop_token);
  void take_queued_blocks();
  bool run_write_round(const GroupPointer& group, bool is_flushing);
  void select_group(const GroupPointer& group);
  void update_owner_file();
  void write_block(const AuditBlock& block);
  void close_journal();
  [[nodiscard]] std::vector<const AuditBlock*> list_unwritten_blocks() const;
  void discard_blocks_in_reserve();
  void write_into_reserve();
  void save_waiting_records();
  void run_maintenance(const std::stop_token& stop_token);
  void maintain_files(const std::vector<GroupFiles>& groups);
  void apply_retention(Epoch branch_id, const std::stop_token& stop_token);
  bool backfill_from_peers(BackfillOptions options);

  const AuditOptions options_;
  AuditStatistics statistics_;
  AuditStore store_{options_.directory};
  AuditReserve reserve_{options_.directory, options_.reserve_bytes};
  std::counting_semaphore<> serving_semaphore_;

  // Owned by the caller of append().
  const WallTimeMs start_wall_ms_;
  LogPosition cursor_;
  Epoch last_epoch_ = 0;
  WallTimeMs last_wall_ms_ = 0;
  MonotonicNs last_append_ns_ = 0;

  mutable std::mutex mutex_;
  FutexCondition wakeup_;
  GroupPointer group_;               // Only the caller of append() writes it.
  std::optional<GroupId> owner_id_;  // The group to which the files in the audit directory belong.
  std::optional<GroupId>
      running_group_id_;  // It has sent a state or a batch in this run, unlike a foreign disk's.
  std::filesystem::path journal_path_;  // Only the writer thread writes it. Set until the journal is sealed.
  std::deque<QueuedBlock> queue_;
  std::size_t queued_record_count_ = 0;
  LogPosition backfill_limit_;         // In the current branch. append() has queued every later batch.
  Relaxed<bool> is_backfill_pending_;  // Written under mutex_.
  bool is_backfill_urgent_ = false;
  std::uint64_t requested_flush_count_ = 0;
  std::uint64_t started_flush_count_ = 0;
  std::uint64_t completed_flush_count_ = 0;

  // Owned by the writer thread.
  std::deque<QueuedBlock> unwritten_blocks_;
  GroupPointer selected_group_;
  bool is_owner_file_current_ = false;
  bool is_flush_new_ = false;     // A flush was requested since the previous round.
  bool is_reserve_full_ = false;  // Until the disk works again.
  FileDescriptor journal_;
  AuditSpan journal_span_;
  std::size_t journal_record_count_ = 0;
  Relaxed<bool> has_write_error_;
  Relaxed<bool> is_journal_damaged_;     // The maintenance sets it: readers would not see any further block.
  Relaxed<MonotonicNs> round_start_ns_;  // 0 between rounds.

  // Owned by the maintenance thread.
  std::size_t pass_index_ = 0;
  bool is_backfilled_ = false;  // The running pass has asked the peers, and copied no file.

  std::jthread writer_thread_;
  std::jthread maintenance_thread_;
};

}  // namespace ftnat::audit
