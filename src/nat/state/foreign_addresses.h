// The external addresses that a fleet has granted to other shards. A recovery from a backup can bring one
// back into the pool, and no packet may then leave from it. They are local to a node, and replay does not
// read them.
#pragma once

#include <atomic>
#include <mutex>

#include "base/address_set.h"
#include "base/threads.h"
#include "nat/policy/policy.h"

namespace ftnat::nat {

struct ForeignAddresses {
  AddressSet addresses;
  // Of the settings that the agent had with `addresses`. A later policy may have been granted some of them.
  SettingsVersion version;

  // Those in the pool of `policy` that it must not use.
  [[nodiscard]] AddressSet find_conflicts(const Policy& policy) const {
    if (addresses.is_empty() || version < policy.get_data().version) return {};
    return addresses & policy.collect_pool_addresses();
  }
  // Whether find_conflicts() has `address`, which is one of the policy's.
  [[nodiscard]] bool has_conflict(const Policy& policy, Ipv4Address address) const {
    return !addresses.is_empty() && version >= policy.get_data().version &&
           addresses.contains(AddressSet({{address, 32}}));
  }
  bool operator==(const ForeignAddresses&) const = default;
};

// Any thread may call its functions.
class SharedForeignAddresses {
 public:
  void set_addresses(ForeignAddresses addresses) {
    auto next = std::make_shared<const ForeignAddresses>(std::move(addresses));
    {
      const std::lock_guard guard(mutex_);
      current_.swap(next);
    }
    ++change_count_;  // After the unlock, so that a worker that reacts to it finds the mutex free.
  }
  [[nodiscard]] std::shared_ptr<const ForeignAddresses> get_addresses() const {
    const std::lock_guard guard(mutex_);
    return current_;
  }
  // Takes no lock. A later get_addresses() has at least these changes.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const ForeignAddresses> current_ GUARDED_BY(mutex_) = std::make_shared<ForeignAddresses>();
  std::atomic<std::uint64_t> change_count_ = 0;
};

}  // namespace ftnat::nat
