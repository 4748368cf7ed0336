// The rows in the snapshots of format versions 2 to 4. A connection has only its first 48 bytes, and a
// subscriber's two rows divide their members otherwise.
#pragma once

#include "nat/state/state.h"

namespace ftnat::recovery::version4 {

constexpr std::uint16_t kVersion = 4;

// Converts the entries of a rows chunk, and stores them as of `batch`. Returns false if one is invalid.
// Threads may work on different chunks at the same time.
bool restore_rows(nat::NatState& state, Bytes payload, BatchIndex batch);

// Those versions have one filtering for all connections, and store it in none.
inline nat::Connection add_filtering(const nat::NatState& state, nat::Connection row) {
  if (row.protocol != packet::Protocol::kNone)
    row.filtering = static_cast<std::uint8_t>(state.get_policy().get_settings().filtering);
  return row;
}

// Derives only what renumber_slots() needs: the count of each subscriber's connections, and of all. Returns
// false if a connection's subscriber is not that of its inside address.
bool count_connections(nat::NatState& state, std::size_t thread_count);

}  // namespace ftnat::recovery::version4
