// The primary's part in nat/state/bindings.h: it binds IPv6 hosts and prefixes, and frees the idle ones.
#pragma once

#include "nat/translate/executor.h"

namespace ftnat::nat {

// While it exists, its host keeps its ID. It must end before the burst of the WorkerGate does.
class HostPin {
 public:
  HostPin() = default;
  // Empty if the host is not bound. Takes no lock.
  HostPin(const Bindings& bindings, Ipv6Address address);
  HostPin(HostPin&& other) noexcept { *this = std::move(other); }
  HostPin& operator=(HostPin&& other) noexcept {
    std::swap(count_, other.count_);
    id_ = other.id_;
    return *this;
  }
  ~HostPin() {
    // Release: whoever frees the host sees the connection that the request has opened.
    if (count_ != nullptr) count_->fetch_sub(1, std::memory_order_release);
  }

  explicit operator bool() const { return count_ != nullptr; }
  [[nodiscard]] Ipv4Address get_id() const { return id_; }

 private:
  std::atomic<std::uint32_t>* count_ = nullptr;
  Ipv4Address id_;
};

// Sets pins[i] for hosts[i], with overlapping cache misses.
void pin_hosts(const Bindings& bindings, std::span<const Ipv6Address> hosts, std::vector<HostPin>& pins);

// Binds `address`, and its prefix if that is new, and sets `pin`. Otherwise it returns why not. The caller
// holds no lock. A dry run sets the PlannedHost instead.
packet::DropReason bind_host(Executor& executor, Ipv6Address address, GroupTimeMs now_ms, HostPin& pin);

// Whether it is an IPv6 subscriber that a reload has removed, or whose prefix length it has changed.
bool is_outdated_prefix(const NatState& state, std::uint32_t subscriber);

// A batch that is not before any binding record so far.
BatchIndex get_last_binding_batch(const Bindings& bindings);

// Frees the hosts without a connection. An idle prefix keeps its counters until the table is nearly full, and
// its reserved ports until then or until it is outdated.
class BindingSweeper {
 public:
  explicit BindingSweeper(Executor& executor) : executor_(executor), state_(executor.get_state()) {}

  // Does some microseconds of work, paced to visit each slot every two seconds.
  void sweep_step(GroupTimeMs elapsed_ms, GroupTimeMs now_ms);
  // Visits every slot once. Returns false if the stream had no space.
  bool sweep_all(GroupTimeMs now_ms);

 private:
  [[nodiscard]] std::uint32_t count_slots() const;
  // For these two, `index` counts the host slots, and then the prefix slots.
  [[nodiscard]] std::uint32_t count_free_slots(std::uint32_t index) const;  // Up to 64 adjacent ones.
  // Returns whether it tried to free the slot.
  bool visit_slot(std::uint32_t index, GroupTimeMs now_ms);
  bool visit_host(std::uint32_t slot, GroupTimeMs now_ms);
  bool visit_prefix(std::uint32_t slot, GroupTimeMs now_ms);
  [[nodiscard]] bool has_space() const;

  Executor& executor_;
  NatState& state_;
  std::uint32_t cursor_ = 0;
  GroupTimeMs outdated_end_ms_ = 0;  // Until then, the table probably has an idle outdated prefix.
};

}  // namespace ftnat::nat
