// Collects addresses and prefetches them in one tight loop.
//
// A prefetch that misses the TLB does not retire until its page walk ends, and in a virtual machine most
// misses in a table of gigabytes need a long walk. Walks overlap only while their instructions are in the
// processor's window together, so prefetches scattered through other work run almost one at a time: 28 ns
// each against 8 ns in a tight loop (journal/prefetching.md).
#pragma once

#include <array>

#include "base/memory.h"

namespace ftnat {

class PrefetchList {
 public:
  void add_read(const void* address) { add(reads_, address, true); }
  // is_needed takes no branch.
  void add_write(const void* address, bool is_needed = true) { add(writes_, address, is_needed); }
  void issue() {
    for (std::size_t index = 0; index < reads_.count; ++index) prefetch_for_read(reads_.addresses[index]);
    for (std::size_t index = 0; index < writes_.count; ++index) prefetch_for_write(writes_.addresses[index]);
    reads_.count = writes_.count = 0;
  }

 private:
  struct Addresses {
    std::uint32_t count = 0;
    std::array<const void*, 256> addresses;
  };

  void add(Addresses& list, const void* address, bool is_needed) {
    list.addresses[list.count] = address;
    list.count += is_needed ? 1 : 0;
    if (list.count == list.addresses.size()) [[unlikely]]
      issue();
  }

  Addresses reads_;
  Addresses writes_;
};

}  // namespace ftnat
