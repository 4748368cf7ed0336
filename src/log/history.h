// Says whose a state is: the group that a bootstrap started, and the recoveries that the state descends from.
//
// A recovery may resume before batches that were committed, so log positions are comparable only between
// states with the same get_id(). The history is part of the replicated policy, and so of every snapshot.
#pragma once

#include <algorithm>
#include <array>

#include "base/types.h"

namespace ftnat::log {

struct RecoveryRecord {
  std::uint64_t id = 0;  // Random. 0: no record.
  LogPosition origin;    // The end of the log that the recovery resumed from.
  bool operator==(const RecoveryRecord&) const = default;
};

// Trivially copyable and without padding: policies and heartbeats have its bytes.
struct History {
  static constexpr std::size_t kMaxRecordCount = 8;
  static constexpr std::uint16_t kNoIntactState = 2;  // A value of is_from_one_state.
  static constexpr std::uint16_t kMaxAutomaticCount = 31;

  std::uint64_t group_id = 0;  // Random. 0: there is no state.
  // A migrated state has the start of its last branch instead, or 0. Those formats record no recovery, so it
  // is the only sign that two states with one ID may have diverged.
  WallTimeMs bootstrap_time_ms = 0;
  WallTimeMs recovery_time_ms = 0;  // Of the last recovery.
  std::uint32_t recovery_count = 0;
  // One bit for each node whose state the last recovery compared, and found to precede or equal its origin.
  std::uint16_t compared_mask : kGroupSize = 0;
  // The automatic recoveries that followed each other closely, up to the last one. 0 if that was an
  // operator's. It shares a byte with compared_mask, since a heartbeat has room for no further one.
  std::uint16_t automatic_count : 16 - kGroupSize = 0;
  // Not 0 if too few nodes had an intact state at the last recovery, or at a bootstrap without replication.
  std::uint16_t is_from_one_state = 0;
  std::array<RecoveryRecord, kMaxRecordCount> recoveries{};  // The last one is first.

  [[nodiscard]] std::uint64_t get_id() const { return recovery_count == 0 ? group_id : recoveries[0].id; }
  // Whether it began without replication. Another node can join it only through a recovery.
  [[nodiscard]] bool is_unreplicated() const { return is_from_one_state != 0 && compared_mask == 0; }
  // Two logs with the same value have the same batch at each position.
  [[nodiscard]] std::uint64_t get_lineage_id() const {
    return get_id() ^ static_cast<std::uint64_t>(bootstrap_time_ms.get_value());
  }

  void add_recovery(const RecoveryRecord& record, WallTimeMs time_ms, std::uint32_t compared_node_mask,
                    bool has_one_state = false) {
    std::shift_right(recoveries.begin(), recoveries.end(), 1);
    recoveries.front() = record;
    ++recovery_count;
    recovery_time_ms = time_ms;
    compared_mask = compared_node_mask;
    automatic_count = 0;
    is_from_one_state = has_one_state ? 1 : 0;
  }

  // Removes the recoveries whose first batch is after last_batch. Returns the origin of the earliest of
  // them, or `end` if there is none.
  LogPosition remove_recoveries_after(BatchIndex last_batch, LogPosition end) {
    while (recovery_count != 0 && recoveries[0].id != 0 && recoveries[0].origin.batch >= last_batch) {
      end = recoveries[0].origin;
      std::shift_left(recoveries.begin(), recoveries.end(), 1);
      recoveries.back() = {};
      --recovery_count;
      recovery_time_ms = 0;
      compared_mask = automatic_count = is_from_one_state = 0;
    }
    return end;
  }

  bool operator==(const History&) const = default;
};
static_assert(sizeof(History) == 224 && std::has_unique_object_representations_v<History>);

}  // namespace ftnat::log
