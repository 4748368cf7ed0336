// Runs a PathMonitor toward each other node on one segment, and answers their probes. Only the link thread
// uses it, but for set_mtu().
//
// A path between two nodes crosses both of their ports. So this node's port becomes impaired only if the
// paths to both other nodes are, and it stays impaired until one of them works or none is impaired.
#pragma once

#include "attach/segment/control_frame.h"
#include "attach/segment/control_socket.h"
#include "base/hash.h"
#include "base/threads.h"
#include "port/path_monitor.h"

namespace ftnat::attach {

class PeerPathProber {
 public:
  // `socket` outlives the prober.
  PeerPathProber(const port::Interface& interface, const port::XdpSettings& settings, NodeIndex self,
                 const peer::SharedKey& key, const ControlSocket& socket);

  void set_mtu(std::uint16_t mtu) { mtu_.set(mtu); }
  // Call it for each accepted heartbeat. `node` gets probes until expiry_ns.
  void refresh_peer(NodeIndex node, const port::MacAddress& mac, bool has_restarted, MonotonicNs expiry_ns);
  // Ignores a frame that is neither a path probe nor an answer.
  void handle_frame(const port::EthernetFrame& frame);
  // Also updates the impairment.
  void send_due_probes(MonotonicNs now_ns);
  [[nodiscard]] port::Impairment get_impairment() const { return impairment_; }

 private:
  struct Peer {
    port::PathMonitor monitor{generate_random_word() >> 1};
    port::MacAddress mac{};
    MonotonicNs expiry_ns = 0;
  };

  void send_probe(const port::MacAddress& destination, std::uint8_t operation, std::uint64_t sequence,
                  std::size_t payload_bytes);

  const port::MacAddress mac_;
  const port::VlanTags tags_;
  const std::uint8_t group_id_;
  const std::uint8_t self_;
  const peer::SharedKey key_;
  const ControlSocket& socket_;
  std::vector<std::uint8_t> frame_buffer_;  // As long as the longest frame that the socket accepts.
  Relaxed<std::uint16_t> mtu_;
  std::array<Peer, kGroupSize> peers_;
  port::PauseCounter pause_counter_;
  port::Impairment impairment_ = port::Impairment::kNone;
};

}  // namespace ftnat::attach
