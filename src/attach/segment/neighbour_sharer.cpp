#include "attach/segment/neighbour_sharer.h"

namespace ftnat::attach {

NeighbourSharer::NeighbourSharer(const port::Interface& interface, const port::XdpSettings& settings,
                                 Side side, NodeIndex self, const peer::KeyRing& key, const ControlLink& link)
    : header_{.source = interface.mac, .tags = settings.vlans.at(0)},
      probe_header_{kProbeVersion, kNeighbourList, settings.group_id, static_cast<std::uint8_t>(self)},
      subnet_(settings.segments[to_index(side)].subnet),
      key_(key),
      link_(link) {}

void NeighbourSharer::set_peer(NodeIndex node, const port::MacAddress& mac, MonotonicNs expiry_ns,
                               bool is_new) {
  std::uint64_t word = 0;
  std::memcpy(&word, mac.data(), mac.size());
  peers_[node].mac.set(word);
  peers_[node].expiry_ns.set(expiry_ns);
  if (is_new) has_new_peer_ = true;
}

void NeighbourSharer::handle_frame(const port::EthernetFrame& frame, NeighbourTable& table,
                                   MonotonicNs now_ns) const {
  const std::optional<NeighbourList> list = parse_neighbour_list(frame, probe_header_.group_id, key_);
  if (!list) return;
  for (std::size_t index = 0; index < list->count; ++index) {
    if (subnet_.contains(list->hops[index].address))
      table.add_shared_entry({list->hops[index], list->macs[index]}, now_ns);
  }
}

void NeighbourSharer::queue_entries(NeighbourTable& table, MonotonicNs now_ns) {
  if (has_new_peer_.exchange(false)) table.repeat_shared_entries();
  if (queued_entries_.empty()) queued_entries_ = table.take_entries_to_share(now_ns);
}

MonotonicNs NeighbourSharer::send_queued_entries(MonotonicNs now_ns) {
  constexpr int kListBurstSize = 6;  // A worker that misses its cache waits for the caller's lock.
  if (queued_entries_.empty()) return std::numeric_limits<MonotonicNs>::max();
  if (now_ns < next_send_ns_) return next_send_ns_;
  for (int index = 0; index < kListBurstSize && !queued_entries_.empty(); ++index) {
    NeighbourList list{probe_header_};
    for (; list.count < list.hops.size() && !queued_entries_.empty(); ++list.count) {
      std::tie(list.hops[list.count], list.macs[list.count]) = queued_entries_.back();
      queued_entries_.pop_back();
    }
    for (const Peer& peer : peers_) {
      if (now_ns >= peer.expiry_ns.get()) continue;
      const std::uint64_t word = peer.mac.get();
      const auto mac = load_unaligned<port::MacAddress>(get_object_bytes(word).data());
      link_.send(build_neighbour_list({mac, header_.source, header_.tags}, list, key_));
    }
  }
  next_send_ns_ = now_ns + kMillisecondNs;
  return next_send_ns_;
}

}  // namespace ftnat::attach
