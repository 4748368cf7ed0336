// One thread's established connections. Each is in a *slot*, whose index is its rank for data packets.
//
// A new connection takes a vacant slot, or else ends the connection in some slot and replaces it, so the live
// count is steady. Slots fall into classes that are replaced at different rates, which makes lifetimes
// heavy-tailed: each class has a third of the connections of the one before and four times their mean
// lifetime.
#pragma once

#include "bench/traffic/connection.h"
#include "bench/traffic/sampling.h"

namespace ftnat::bench {

class SlotTable {
 public:
  SlotTable(std::uint32_t slot_count, Random& random);

  Connection& operator[](std::uint32_t index) const { return slots_[index]; }
  [[nodiscard]] std::uint32_t size() const { return slots_.size(); }
  [[nodiscard]] std::span<Connection> get_all() const { return {slots_.data(), slots_.size()}; }

  // A slot for a new connection. The caller ends its occupant, if any. Requires size() > 0.
  Connection& choose_slot();
  // Offers a slot whose connection has ended to choose_slot().
  void add_vacancy(const Connection& slot) { vacancies_.push_back(&slot - slots_.data()); }

  // Notes that `slot` has a new connection.
  void add_recent(Connection& slot) { recent_slots_[recent_count_++ % recent_slots_.size()] = &slot; }
  // After a takeover: keeps the youngest connections, whose state is the likeliest to be lost, until an
  // inbound packet has passed on them. Most would otherwise end before anything had tested them.
  void suspect_recent_connections();

 private:
  LargeArray<Connection> slots_;
  Random& random_;
  std::vector<std::uint32_t> vacancies_;
  const RangeSampler position_sampler_;  // A class is a range of positions.
  const Permutation position_to_slot_;
  Lookahead<Connection> replaced_slots_;
  std::vector<Connection*> recent_slots_;
  std::uint32_t recent_count_ = 0;
};

}  // namespace ftnat::bench
