// The task with which a replica continues its loaded state to the origin of a recovery (log_tail_messages.h).
// The rows, the counters, the audit trail and the disk end as if the node had loaded the primary's files.
//
//   kIdle --> kDownloading --> kDownloaded --> kApplying --> kAwaitingLog --> kFinished
//                         \--> kFailed
//
// Nothing changes before kApplying, so a refusal costs only its round trip. From then on the group protocol
// sees a fetch: the log restarts at the origin, and the state is ready once the recovery's batch has arrived.
#pragma once

#include <mutex>

#include "group/peer_network.h"
#include "storage/disk_log_writer.h"
#include "storage/log_tail_messages.h"
#include "transfer/log_follower.h"

namespace ftnat::storage {

class LogTailFetcher final : public Task {
 public:
  struct Options {
    NodeIndex self = 0;
    std::optional<LoadedLog> loaded;  // Empty: it never asks for a tail.
    recovery::ReplayOptions threads;
    bool expects_recovery = false;  // The task then commits the memory that a recovery needs.
  };

  LogTailFetcher(nat::NatState& rows, const log::BatchLog& log, transfer::LogFollower& follower,
                 DiskLogWriter& disk_log, group::PeerNetwork& network, Options options);

  MonotonicNs step(MonotonicNs now_ns) override;

  // For the link task. See StateHost::fetch_log_tail().
  group::TailStatus fetch_tail(NodeIndex primary, const log::RecoveryRecord& recovery);

 private:
  enum class Phase : std::uint8_t {
    kIdle,
    kDownloading,
    kDownloaded,
    kFailed,
    kApplying,
    kAwaitingLog,
    kFinished
  };
  struct Download {
    NodeIndex primary = 0;
    log::RecoveryRecord recovery;
    std::unique_ptr<group::BulkChannel> channel;
    bool is_requested = false;
    group::BulkTimeout timeout;
    StoredBatches tail;
    std::vector<log::BatchView> batches;  // Those of `tail`.
    log::BatchHeader last_header;         // Of `batches`, or else of the loaded log.
    std::vector<std::uint8_t> encoded_counters;
    std::optional<MonotonicNs> log_deadline_ns;  // In kAwaitingLog.
  };

  [[nodiscard]] bool has_loaded_state() const;
  void prefault_quarantine() const;
  // Returns false if it must wait for the channel. These two throw std::runtime_error if the download fails.
  bool receive_message(MonotonicNs now_ns);
  void add_batches(Bytes bytes);
  // Each of these two returns false if the state has been replaced or is unusable.
  bool apply_tail();
  bool restore_counters();
  // Returns false while the log lacks the recovery's batch.
  bool try_adopt_rows();
  void end_download(Phase phase);

  nat::NatState& rows_;
  const log::BatchLog& log_;
  transfer::LogFollower& follower_;
  DiskLogWriter& disk_log_;
  group::PeerNetwork& network_;
  const Options options_;
  const replica::StateIdentity loaded_identity_;

  bool needs_prefault_ = options_.expects_recovery;
  std::mutex mutex_;  // Held for each step.
  Phase phase_ GUARDED_BY(mutex_) = Phase::kIdle;
  Download download_ GUARDED_BY(mutex_);
};

}  // namespace ftnat::storage
