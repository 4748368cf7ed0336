// Keeps the parts of one node's frames until the reordered datagrams between them arrive.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/types.h"

namespace ftnat::port {

class FrameParts {
 public:
  struct Part {
    // Of the datagram in which it ends. The time is that of its whole train, and keeps two sessions apart.
    MonotonicNs time_ns;
    std::uint64_t sequence;
    bool is_first;
    bool is_last;
    std::vector<std::uint8_t> bytes;
  };

  void add_part(Part part) { parts_.push_back(std::move(part)); }
  std::optional<Part> take_start(MonotonicNs time_ns, std::uint64_t sequence) {
    return take_part(time_ns, sequence, true);
  }
  std::optional<Part> take_continuation(MonotonicNs time_ns, std::uint64_t sequence) {
    return take_part(time_ns, sequence, false);
  }
  // Call it for each datagram, which bounds the memory. Returns how many frames' starts it has dropped.
  std::size_t expire_parts(std::uint64_t sequence) {
    constexpr std::uint64_t kMaxDistance = 80;  // The replay window, and the datagrams of one frame.
    std::size_t start_count = 0;
    std::erase_if(parts_, [&](const Part& part) {
      const bool is_expired =
          std::max(part.sequence, sequence) - std::min(part.sequence, sequence) > kMaxDistance;
      start_count += is_expired && part.is_first;
      return is_expired;
    });
    return start_count;
  }

 private:
  std::optional<Part> take_part(MonotonicNs time_ns, std::uint64_t sequence, bool is_first) {
    const auto position = std::ranges::find_if(parts_, [&](const Part& part) {
      return part.sequence == sequence && part.time_ns == time_ns && part.is_first == is_first;
    });
    if (position == parts_.end()) return std::nullopt;
    Part part = std::move(*position);
    parts_.erase(position);
    return part;
  }

  std::vector<Part> parts_;
};

}  // namespace ftnat::port
