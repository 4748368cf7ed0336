#include "attach/segment/peer_path_prober.h"

#include "base/clock.h"

namespace ftnat::attach {
namespace {

std::size_t count_header_bytes(const port::VlanTags& tags) {
  return port::kMaxEthernetHeaderBytes - std::ranges::count(tags, 0U) * port::kVlanTagBytes;
}

// A packet socket lets a frame exceed the MTU only by an outer 802.1Q tag.
std::size_t compute_max_frame_bytes(const port::Interface& interface, const port::VlanTags& tags) {
  return interface.mtu + count_header_bytes({tags[0] >> 16 == port::kEtherTypeVlan ? tags[0] : 0});
}

}  // namespace

PeerPathProber::PeerPathProber(const port::Interface& interface, const port::XdpSettings& settings,
                               NodeIndex self, const peer::SharedKey& key, const ControlSocket& socket)
    : mac_(interface.mac),
      tags_(settings.vlans.at(0)),
      group_id_(settings.group_id),
      self_(self),
      key_(key),
      socket_(socket),
      frame_buffer_(compute_max_frame_bytes(interface, tags_)) {}

void PeerPathProber::refresh_peer(NodeIndex node, const port::MacAddress& mac, bool has_restarted,
                                  MonotonicNs expiry_ns) {
  Peer& peer = peers_[node];
  peer.mac = mac;
  peer.expiry_ns = expiry_ns;
  if (has_restarted) peer.monitor.discard_pending_probes();
}

void PeerPathProber::handle_frame(const port::EthernetFrame& frame) {
  const std::optional<PathProbe> probe = parse_path_probe(frame, group_id_, key_);
  if (!probe || probe->header.node == self_) return;
  if (probe->header.operation == kPathProbe) {
    send_probe(frame.header.source, kPathAnswer, probe->sequence, frame.payload.size());
  } else {
    peers_[probe->header.node].monitor.handle_answer(probe->sequence,
                                                     probe->host_fault_count + socket_.count_drops());
  }
}

void PeerPathProber::send_due_probes(MonotonicNs now_ns) {
  pause_counter_.count_pauses(now_ns);
  port::Impairment impairment = port::Impairment::kNone;
  std::size_t impaired_count = 0;
  bool has_working_path = false;
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    if (node == self_) continue;
    Peer& peer = peers_[node];
    // The monitor of a silent node runs too, so that its impairment expires.
    if (const auto sequence = peer.monitor.start_probe(now_ns); sequence && now_ns < peer.expiry_ns)
      send_probe(peer.mac, kPathProbe, *sequence,
                 port::PathMonitor::is_full_size(*sequence) ? mtu_.get() : 0);
    impairment = std::max(impairment, peer.monitor.get_impairment());
    impaired_count += peer.monitor.get_impairment() != port::Impairment::kNone;
    has_working_path |= peer.monitor.is_working();
  }
  const bool is_own_port =
      impaired_count == kGroupSize - 1 || (impairment_ != port::Impairment::kNone && !has_working_path);
  impairment_ = is_own_port ? impairment : port::Impairment::kNone;
}

void PeerPathProber::send_probe(const port::MacAddress& destination, std::uint8_t operation,
                                std::uint64_t sequence, std::size_t payload_bytes) {
  const std::uint32_t host_fault_count =
      socket_.count_drops() + pause_counter_.count_pauses(get_monotonic_ns());
  const ControlFrame frame =
      build_path_probe({destination, mac_, tags_},
                       {{kProbeVersion, operation, group_id_, self_}, host_fault_count, sequence}, key_);
  std::ranges::copy(frame, frame_buffer_.begin());
  socket_.send(
      Bytes(frame_buffer_)
          .first(std::clamp(count_header_bytes(tags_) + payload_bytes, frame.size(), frame_buffer_.size())));
}

}  // namespace ftnat::attach
