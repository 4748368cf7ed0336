// One thread's subscribers: their source ports, live connections and bindings. Checks P3 and the port quota.
#pragma once

#include "bench/traffic/packet_checker.h"

namespace ftnat::bench {

struct Subscriber {
  std::uint32_t live_count;         // Opening and established connections.
  std::uint32_t binding_count;      // In force.
  std::uint64_t opened_count : 63;  // The serial of its next connection.
  bool has_overrun_quota : 1;
};

// A subscriber's index counts only this thread's subscribers.
class SubscriberTable {
 public:
  SubscriberTable(Scenario& scenario, std::size_t thread_index, PacketChecker& checker);

  Subscriber& operator[](std::uint32_t index) const { return subscribers_[index]; }
  [[nodiscard]] std::uint32_t size() const { return subscribers_.size(); }
  [[nodiscard]] std::uint32_t get_address(std::uint32_t index) const {
    return first_address_ + index * address_step_;
  }
  [[nodiscard]] std::uint32_t get_index(std::uint32_t address) const {
    return (address - first_address_) / address_step_;
  }

  // The next maintain() prefetches what acquire_binding() needs.
  void prefetch_binding(const Binding& binding);
  // The NAT has emitted the first packet of a connection that uses `binding`.
  void acquire_binding(const Binding& binding, WrappingMs now_ms);
  // That connection has ended, and the NAT must keep its entry until expiry_ms.
  void release_binding(const Binding& binding, WrappingMs expiry_ms);
  // The next maintain() decrements the subscriber's live_count.
  void end_connection(std::uint32_t address) {
    prefetches_.add_write(ended_subscribers_.emplace_back(&subscribers_[get_index(address)]));
  }
  // Does a bounded part of the deferred work.
  void maintain(WrappingMs now_ms);
  [[nodiscard]] const std::vector<bool>& get_seen_external_addresses() const { return is_external_seen_; }

 private:
  void apply_releases();
  void expire_bindings(WrappingMs now_ms, std::size_t max_count);

  BindingTable& bindings_;
  PacketChecker& checker_;
  const std::uint32_t first_address_;
  const std::uint32_t address_step_;
  const std::uint32_t first_external_;
  const std::uint32_t max_binding_count_;
  LargeArray<Subscriber> subscribers_;
  PrefetchList prefetches_;
  std::vector<Subscriber*> ended_subscribers_;
  std::vector<std::pair<Binding, WrappingMs>> releases_;  // Deferred until their prefetches have finished.
  WrappingMs earliest_release_ms_ = 0;                    // The lowest expiry in releases_.
  // A timer wheel: element i lists a subscriber for each binding that expires in tick i after
  // wheel_start_ms_.
  std::deque<std::vector<std::uint32_t>> wheel_;
  WrappingMs wheel_start_ms_ = 0;
  std::vector<bool> is_external_seen_;
};

}  // namespace ftnat::bench
