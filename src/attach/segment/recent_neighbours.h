// The neighbours whose ARP replies can show that a port without a gateway works. Any one of them may be
// switched off, and a node without a claim hears few of them, so the nodes also exchange their entries in
// heartbeats.
#pragma once

#include <algorithm>
#include <set>

#include "base/address.h"
#include "base/threads.h"

namespace ftnat::attach {

struct alignas(8) NeighbourEntry {
  Ipv4Address address;           // 0.0.0.0: the slot is empty.
  std::uint16_t vlan_index = 0;  // In XdpSettings::vlans.
  std::uint16_t slot_index = 0;
};

class RecentNeighbours {
 public:
  using Neighbour = std::pair<Ipv4Address, std::uint16_t>;  // With its vlan_index.

  // The Segment's task calls these two. The first replaces the entry that was heard longest ago.
  void add_neighbour(const Neighbour& neighbour, MonotonicNs now_ns) {
    std::uint16_t index = std::ranges::find(own_entries_, neighbour, get_neighbour) - own_entries_.begin();
    if (index == kSlotCount) index = std::ranges::min_element(arrival_times_ns_) - arrival_times_ns_.begin();
    own_entries_[index].set({neighbour.first, neighbour.second, index});
    arrival_times_ns_[index] = now_ns;
  }
  [[nodiscard]] std::set<Neighbour> list_neighbours() const {
    std::set<Neighbour> neighbours;
    for (std::size_t index = 0; index < kSlotCount; ++index)
      neighbours.insert({get_neighbour(own_entries_[index]), get_neighbour(peer_entries_[index])});
    neighbours.erase(Neighbour());
    return neighbours;
  }

  // The link thread calls these two. The first returns each slot's entry in turn.
  NeighbourEntry get_next_entry() { return own_entries_[next_index_++ % kSlotCount].get(); }
  void add_peer_entry(const NeighbourEntry& entry) {
    if (entry.address != Ipv4Address{}) peer_entries_[entry.slot_index % kSlotCount].set(entry);
  }

 private:
  static constexpr std::size_t kSlotCount = 16;

  static Neighbour get_neighbour(const Relaxed<NeighbourEntry>& slot) {
    const NeighbourEntry entry = slot.get();
    return {entry.address, entry.vlan_index};
  }

  std::array<Relaxed<NeighbourEntry>, kSlotCount> own_entries_;
  std::array<MonotonicNs, kSlotCount> arrival_times_ns_{};
  std::array<Relaxed<NeighbourEntry>, kSlotCount> peer_entries_;
  std::size_t next_index_ = 0;
};

}  // namespace ftnat::attach
