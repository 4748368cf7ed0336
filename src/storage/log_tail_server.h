// The task with which the winner of a recovery sends a replica its tail (log_tail_messages.h).
//
// It answers only if the replica's last batch is in this node's log files, which proves that the replica's
// log is a prefix of this one. Any other replica fetches a snapshot.
#pragma once

#include <deque>
#include <mutex>

#include "group/bulk_channel.h"
#include "recovery/state_files.h"
#include "storage/log_tail_messages.h"
#include "transfer/log_follower.h"

namespace ftnat::storage {

class LogTailServer final : public Task {
 public:
  struct Options {
    std::optional<LoadedLog> loaded;
    std::vector<std::string> log_names;  // Of the files of that log, in their order.
    std::size_t max_tail_bytes = 0;
    bool expects_recovery = false;  // The task then prepares its offer while the group waits for one.
  };

  LogTailServer(const nat::CounterTable& counters, const transfer::LogFollower& follower,
                recovery::FileSystem& files, Options options);

  MonotonicNs step(MonotonicNs now_ns) override;

  // Otherwise neither this task nor the LogTailFetcher needs a thread.
  [[nodiscard]] bool has_loaded_log() const { return options_.loaded.has_value(); }
  // For the link task, before the first batch of a recovery. Does nothing unless this node resumes from the
  // state that it has loaded.
  void offer_tail(const log::RecoveryRecord& recovery);
  // Any thread calls it with a channel whose first message has kLogTailChannelTag. Throws std::runtime_error
  // if that is invalid.
  void queue_channel(std::unique_ptr<group::BulkChannel> channel, Bytes request);

 private:
  struct Session {
    std::unique_ptr<group::BulkChannel> channel;  // Null if there is no session.
    LogTailRequest request;
    group::BulkTimeout timeout;
    bool is_checked = false;
    // The files are read from the last one back, until the replica's last batch is found.
    bool is_reading = true;
    std::size_t unread_file_count = 0;
    BatchIndex next_batch = 0;  // The one before those of `messages`.
    std::size_t tail_bytes = 0;
    std::deque<std::shared_ptr<const LogTailMessage>> messages;  // Not sent yet.
  };

  void update_offer(MonotonicNs now_ns);
  void prepare_offer(MonotonicNs now_ns);
  void encode_counters();
  // Returns false if it must wait for the channel. Throws std::runtime_error if that fails.
  bool advance_session(Session& session, MonotonicNs now_ns);
  // These three throw std::runtime_error with the reason of a refusal.
  void check_request(Session& session) const;
  void read_previous_file(Session& session);
  void prepend_batches(Session& session, std::span<const log::BatchView> batches) const;

  const nat::CounterTable& counters_;
  const transfer::LogFollower& follower_;
  recovery::FileSystem& files_;
  const Options options_;
  const replica::StateIdentity loaded_identity_;

  std::atomic<std::uint64_t> offered_recovery_id_{0};
  std::mutex mutex_;
  std::array<Session, kGroupSize> new_sessions_ GUARDED_BY(mutex_);  // By sender, as is the next.
  std::array<Session, kGroupSize> sessions_;
  bool needs_preparation_ = options_.expects_recovery;
  std::uint64_t recovery_id_ = 0;  // Of the last offer.
  MonotonicNs offer_end_ns_ = 0;
  // The counters at the origin, and kEnd. Empty if there is no offer.
  std::vector<std::shared_ptr<const LogTailMessage>> counter_messages_;
};

}  // namespace ftnat::storage
