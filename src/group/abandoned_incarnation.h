#pragma once

#include <cstdint>

namespace ftnat::group {

// An incarnation that has ended without a vote or an acknowledgement that could commit a batch.
struct AbandonedIncarnation {
  std::uint64_t nonce = 0;
  std::uint64_t predecessor_nonce = 0;  // Of the incarnation before it. 0 if the peers did not know.
  bool operator==(const AbandonedIncarnation&) const = default;
};

}  // namespace ftnat::group
