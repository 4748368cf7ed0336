// The task that fetches snapshots from the primary: the whole state for a joining node, which it loads as
// the chunks arrive, and a cold replica's periodic increments, which it stages until they are complete.
//
//   idle (--> kAwaitingPermit) --> kPausing --> kReceiving --> kAwaitingCut --> kInstalling --> idle
//   After any error: kBackingOff --> idle
//
// If the log is reset during the download of a whole state, that continues, and increments follow it until
// the cut of one is in the log: kReceiving (--> kAwaitingReset) --> kPausing
#pragma once

#include "recovery/state_requirements.h"
#include "transfer/log_follower.h"
#include "transfer/snapshot_download.h"
#include "transfer/stream_receiver.h"
#include "transfer/transfer_permit.h"

namespace ftnat::transfer {

class SnapshotFetcher final : public Task {
 public:
  static constexpr std::size_t kDefaultStagingMarginBytes = std::size_t{1} << 32;
  static constexpr std::size_t kDefaultMinBytesForStreams = std::size_t{4} << 20;

  struct Options {
    NodeIndex self = 0;
    recovery::ReplayOptions rebuild_threads;  // For the indexes of a fetched state.
    FetchedSnapshot* disk_copy = nullptr;     // Gets the chunks of a whole state, unless it is null.
    // A cold replica fetches an increment at once if its state is before get_required_batch().
    std::function<BatchIndex()> get_required_batch;
    // Address space for an increment's duplicate entries, port blocks and policy, beyond that of full tables.
    std::size_t staging_margin_bytes = kDefaultStagingMarginBytes;
    std::size_t extra_stream_count = 0;  // For a whole state.
    // See ConcurrentLoader::is_fast(). A small state and a slow link get one stream.
    std::size_t min_bytes_for_streams = kDefaultMinBytesForStreams;
    TransferBudget budget;
  };

  SnapshotFetcher(const config::ReplicationConfig& config, nat::NatState& rows, const log::BatchLog& log,
                  LogFollower& follower, group::PeerNetwork& network, const Clock& clock, Options options);

  MonotonicNs step(MonotonicNs now_ns) override;
  void wait_for_work(MonotonicNs timeout_ns) override;

  // The caller runs these tasks too.
  [[nodiscard]] std::deque<StreamReceiver>& get_streams() { return streams_; }

  // For the link task. Increments come from `primary`, until forget_primary().
  void set_primary(NodeIndex primary) { primary_.set(primary); }
  void forget_primary() { set_primary(options_.self); }
  // For the link task. Fetches the state for the log that was reset to log_id, at a position in `epoch`.
  void request_state(NodeIndex primary, Epoch epoch, std::uint64_t log_id);
  // For the link task. Whether the log was reset during the running fetch of a whole state.
  [[nodiscard]] bool has_outlasted_log() const { return has_outlasted_log_; }
  // Whether the download for the current log has been slow. See SnapshotDownload::is_slow().
  [[nodiscard]] bool is_slow() const { return slow_log_id_.get() == follower_.state.get_identity().log_id; }
  // For any thread. Those of the last snapshot that has begun to arrive.
  [[nodiscard]] recovery::StateRequirements get_requirements() const { return requirements_.get(); }

 private:
  static constexpr MonotonicNs kFirstHandoverTimeoutNs = 2 * kSecondNs;

  enum class Phase : std::uint8_t {
    kIdle,
    kAwaitingPermit,
    kPausing,
    kReceiving,
    kAwaitingReset,
    kAwaitingCut,
    kInstalling,
    kBackingOff
  };
  struct Job {
    NodeIndex primary = 0;
    std::uint64_t log_id = 0;
    bool is_increment = false;
    Epoch epoch = 0;
  };

  std::optional<Job> take_job(MonotonicNs now_ns);
  // Returns whether the download of job_, which a newer request replaces, may start.
  bool poll_permit(MonotonicNs now_ns);
  [[nodiscard]] bool is_log_filling() const;
  [[nodiscard]] bool is_increment_due(MonotonicNs now_ns) const;
  // The log was reset. Returns false until the request for the new one arrives, and then makes that job_.
  // Throws SnapshotError if the download is of no use to it.
  bool continue_in_new_log();
  // Throws SnapshotError if a whole state comes from an earlier primary, and too slowly.
  void check_deposed_source(MonotonicNs now_ns);
  // Pauses the workers until the job ends. Returns whether they have all left their bursts.
  bool poll_worker_pause();
  void start_download(MonotonicNs now_ns);
  // One step of kReceiving, for an increment of a cold replica and for a whole state. They return whether the
  // next step should follow at once.
  bool receive_increment(MonotonicNs now_ns);
  bool receive_state(MonotonicNs now_ns);
  bool await_streams(MonotonicNs now_ns);
  std::optional<Bytes> poll_chunk(MonotonicNs now_ns);
  void load_chunk(Bytes chunk, MonotonicNs now_ns);
  // start_chunk of a whole state has been loaded.
  void start_disk_copy(Bytes start_chunk);
  void cancel_disk_copy();
  void finish_download();
  // Returns whether the loaded rows need an increment, and then enters the phase that leads to it.
  bool request_increment();
  void install_snapshot();
  // Returns the time of the next step.
  MonotonicNs end_job();
  void write_rows(const std::function<void()>& function);

  const config::ReplicationConfig& config_;
  nat::NatState& rows_;
  const log::BatchLog& log_;
  LogFollower& follower_;
  group::PeerNetwork& network_;
  const Clock& clock_;
  const Options options_;

  Relaxed<NodeIndex> primary_;
  Relaxed<recovery::StateRequirements> requirements_;
  Relaxed<std::uint64_t> slow_log_id_;
  bool has_outlasted_log_ = false;  // Of the link task.
  WatchedMutex mutex_;
  std::optional<Job> requested_job_ GUARDED_BY(mutex_);
  std::optional<Epoch> unfinished_epoch_ GUARDED_BY(mutex_);  // Of the last request, until its job ends.

  TransferPermit permit_{options_.budget, "fetch"};
  Phase phase_ = Phase::kIdle;
  Job job_;
  std::optional<log::WorkerPause> pause_;  // While a job writes rows. The node does not forward then.
  MonotonicNs job_start_ns_ = 0;
  MonotonicNs download_start_ns_ = 0;
  MonotonicNs download_end_ns_ = 0;
  MonotonicNs deadline_ns_ = 0;               // Of await_streams(), kAwaitingCut and kBackingOff.
  MonotonicNs last_fetch_ns_ = 0;             // When the last successful job began.
  std::optional<MonotonicNs> last_chunk_ns_;  // Of download_.
  // How long a download continues after its source was deposed. It doubles whenever that was too short.
  MonotonicNs handover_timeout_ns_ = kFirstHandoverTimeoutNs;
  std::optional<MonotonicNs> handover_ns_;
  std::optional<recovery::SnapshotInfo> loaded_base_;  // What this job has loaded before download_.
  MonotonicNs base_duration_ns_ = 0;                   // Of the download of loaded_base_.
  std::uint64_t slot_layout_id_ = 0;  // For the loaded rows: the log ID at the start of their base.
  std::unique_ptr<SnapshotDownload> download_;
  std::shared_ptr<ConcurrentLoader> loader_;  // Of a whole state.
  std::deque<StreamReceiver> streams_;
  bool has_started_streams_ = false;    // For loader_.
  bool has_lost_stream_chunk_ = false;  // Since the last whole state. The next attempt then has one stream.
  bool awaits_disk_ = false;
  recovery::SnapshotInfo info_;             // Of the downloaded snapshot.
  std::vector<std::uint8_t> audit_cursor_;  // See SnapshotRequest::needs_audit_cursor.
  // A cold replica keeps its last snapshot usable until the next one is complete.
  LargeArray<std::uint8_t> staging_;
  std::size_t staged_bytes_ = 0;
};

}  // namespace ftnat::transfer
