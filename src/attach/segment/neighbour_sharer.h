// Tells the other nodes which neighbours this one uses, so that the next owner of the addresses need not
// resolve thousands at once. A Segment's task uses it, but for set_peer().
#pragma once

#include "attach/segment/control_frame.h"
#include "attach/segment/control_link.h"
#include "attach/segment/neighbour_table.h"

namespace ftnat::attach {

class NeighbourSharer {
 public:
  // `link` outlives the sharer.
  NeighbourSharer(const port::Interface& interface, const port::XdpSettings& settings, Side side,
                  NodeIndex self, const peer::KeyRing& key, const ControlLink& link);

  // The link thread calls it for each heartbeat. is_new: that node has just started, or was silent.
  void set_peer(NodeIndex node, const port::MacAddress& mac, MonotonicNs expiry_ns, bool is_new);
  // Ignores a frame that is no neighbour list.
  void handle_frame(const port::EthernetFrame& frame, NeighbourTable& table, MonotonicNs now_ns) const;
  // Call it every NeighbourTable::kRetryIntervalNs.
  void queue_entries(NeighbourTable& table, MonotonicNs now_ns);
  // Sends a few of the queued entries. Returns the time of the next call.
  MonotonicNs send_queued_entries(MonotonicNs now_ns);

 private:
  struct Peer {
    Counter mac;  // Its first six bytes.
    Relaxed<MonotonicNs> expiry_ns;
  };

  const port::EthernetHeader header_;
  const ProbeHeader probe_header_;
  const Ipv4Prefix subnet_;
  const peer::KeyRing key_;
  const ControlLink& link_;
  std::array<Peer, kGroupSize> peers_;
  std::atomic<bool> has_new_peer_{false};  // Sequentially consistent: the task sees that peer.
  std::vector<NeighbourTable::SharedEntry> queued_entries_;
  MonotonicNs next_send_ns_ = 0;
};

}  // namespace ftnat::attach
