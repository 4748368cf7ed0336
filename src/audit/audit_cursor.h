// Follows a node's log for the audit trail, also across a restart. A snapshot lacks two things that the trail
// needs, so the cursor is saved with each one: the branch of its last batch, and the events of the batches
// that a clean stop did not know to be committed. Any thread may call its functions.
#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "log/batch.h"
#include "nat/connection_events.h"
#include "nat/events.h"

namespace ftnat::audit {

struct BatchEvents {
  log::BatchHeader header;
  std::vector<nat::NatEvent> events;
  std::vector<nat::ConnectionEvent> connections;  // Only if no other node may have them.
};

// The trail has the branch ID in place of the epoch. If branch_id is 0, the epoch stands for it.
constexpr LogPosition get_trail_position(LogPosition position, std::uint64_t branch_id) {
  return {branch_id != 0 ? Epoch{branch_id} : position.epoch, position.batch};
}

class AuditCursor {
 public:
  // Precedes advance_to(header). If that moves the held batches out of their branch, and only they show the
  // branch of the position of skip_to(), returns its ID for AuditSink::set_predecessor_branch().
  [[nodiscard]] std::optional<Epoch> infer_predecessor_branch(const log::BatchHeader& header) const;
  // `header` is of the next batch or of the last held one, and is committed. Returns the held batches.
  std::vector<BatchEvents> advance_to(const log::BatchHeader& header);
  // The next batch may never commit, or only by a recovery.
  void hold_batch(BatchEvents batch);
  // The log now ends at `position`. Returns the argument for AuditSink::skip_to(). Keeps the branch and the
  // held batches only if they end there and is_from_disk: a peer's snapshot at that position may be of
  // another branch.
  LogPosition skip_to(LogPosition position, bool is_from_disk);

  // The highest of the batches and states that it has been given, or 0.
  [[nodiscard]] std::uint64_t get_max_branch_id() const;
  // later_batches follow the held ones, and are encoded as if they were held too.
  [[nodiscard]] std::vector<std::uint8_t> encode_state(std::span<const BatchEvents> later_batches = {}) const;
  // `bytes` are from encode_state() of a snapshot's sender. Takes its branch and holds its batches up to the
  // position of skip_to(), if it has that position and no batch has followed it here. Then returns the new
  // argument for AuditSink::skip_to(), after visit_batch() has had each of them.
  std::optional<LogPosition> adopt_held_batches(
      Bytes bytes, const std::function<void(const BatchEvents&)>& visit_batch = [](const BatchEvents&) {});
  // Takes from `bytes` what applies to a snapshot at `position`. Ignores them if they are invalid.
  void restore_state(Bytes bytes, LogPosition position);

 private:
  // The committed batches from `first` to `last` have branch_id.
  struct BranchRange {
    LogPosition first;
    LogPosition last;
    std::uint64_t branch_id = 0;
  };

  mutable std::mutex mutex_;
  BranchRange range_;
  std::uint64_t max_branch_id_ = 0;
  std::vector<BatchEvents> held_batches_;  // They follow range_.last.
};

}  // namespace ftnat::audit
