// The checker's view of the NAT's mappings, for P3 and the port quota.
//
// A *binding* ties (protocol, external address, port) to one inside endpoint. It is *in force* from the first
// emitted packet while a connection uses it, and after that until the earliest time at which the NAT may
// expire it. That is a lower bound of the NAT's own view, so neither check raises a false alarm.
#pragma once

#include "base/address.h"
#include "base/prefetch_list.h"
#include "base/threads.h"

namespace ftnat::bench {

// Milliseconds on the monotonic clock, modulo 2^32.
using WrappingMs = std::uint32_t;

inline WrappingMs to_wrapping_ms(MonotonicNs time_ns) { return convert_to_whole_ms(time_ns); }
inline std::int32_t subtract_times(WrappingMs left, WrappingMs right) {
  return static_cast<std::int32_t>(left - right);
}

struct Binding {
  Endpoint inside;
  Endpoint external;
  std::uint8_t protocol = 0;  // 1 to 3.
};

// All generator threads share it. They use it when a connection opens or ends, never for a data packet.
class BindingTable {
 public:
  enum class Claim : std::uint8_t { kNew, kShared, kConflict };

  // Holds at least binding_count bindings in force. Past that, it forgets some.
  explicit BindingTable(std::uint64_t binding_count);
  static std::uint64_t estimate_memory_bytes(std::uint64_t binding_count);

  void add_prefetches(const Binding& binding, PrefetchList& list) const;
  // Adds a connection to `binding`. kConflict: another inside endpoint had it in force, and has now lost it.
  Claim acquire(const Binding& binding, WrappingMs now_ms);
  // Removes a connection whose NAT entry lasts at least until expiry_ms. Once for each acquire() that did not
  // return kShared, when no connection is left, it returns the time until which the binding stays in force.
  std::optional<WrappingMs> release(const Binding& binding, WrappingMs expiry_ms);

 private:
  struct Entry {
    std::uint64_t key : 50;  // 0: empty.
    std::uint64_t is_counted : 1;
    std::uint64_t connection_count : 13;
    std::uint32_t owner;  // A hash of the inside endpoint.
    WrappingMs expiry_ms;
  };

  struct Position {
    std::uint64_t key;
    std::size_t segment;
    std::size_t index;
  };

  [[nodiscard]] Position locate(std::uint64_t key) const;
  void erase(Entry* segment, std::size_t index) const;

  // Linear probing wraps around within a segment, and each segment has a lock.
  LargeArray<SpinLock> locks_;
  LargeArray<Entry> entries_;
};

}  // namespace ftnat::bench
