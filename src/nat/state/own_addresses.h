// The addresses of the group, its nodes and its gateway, to which no connection opens. They are local to a
// node, and replay does not read them.
#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>
#include <set>
#include <vector>

#include "base/address.h"
#include "base/threads.h"

namespace ftnat::nat {

// Any thread may call its functions.
class OwnAddresses {
 public:
  explicit OwnAddresses(std::vector<Ipv4Address> addresses) { set_addresses(std::move(addresses)); }

  // `addresses` is sorted.
  void set_addresses(std::vector<Ipv4Address> addresses) {
    const std::lock_guard guard(mutex_);
    current_ = &*lists_.insert(std::move(addresses)).first;
  }
  [[nodiscard]] bool contains(Ipv4Address address) const {
    return std::ranges::binary_search(*current_.load(), address);
  }

 private:
  std::mutex mutex_;
  // Each distinct list so far, since a worker may still read an earlier one. A list has a few addresses.
  std::set<std::vector<Ipv4Address>> lists_ GUARDED_BY(mutex_);
  std::atomic<const std::vector<Ipv4Address>*> current_;
};

}  // namespace ftnat::nat
