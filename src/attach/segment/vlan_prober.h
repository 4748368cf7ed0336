// Finds a VLAN of XdpSettings::vlans that another node's port passes and this node's does not. No I/O and no
// clock. Only the link thread uses it, and with a single VLAN it does nothing.
//
// Each round sends one probe in each VLAN, to the node that last answered there. While none does, the probe
// is a broadcast, and the gateway gets an ARP request too. A VLAN works if either is answered. Each answer
// lists its sender's working VLANs, so a VLAN in which no node gets an answer impairs none.
//
// Time is counted in rounds, so a pause of the owner ages nothing.
#pragma once

#include <functional>

#include "attach/segment/control_frame.h"
#include "base/hash.h"

namespace ftnat::attach {

class VlanProber {
 public:
  using FrameSender = std::function<void(const ControlFrame& frame, bool is_full_size)>;
  using AddressGetter = std::function<Ipv4Address()>;

  // gateway_reply_counts has the gateway's ARP replies in each VLAN, and outlives the prober.
  // get_arp_sender returns the sender address of an ARP request to the gateway.
  VlanProber(const port::XdpSettings& settings, Side side, NodeIndex self, const port::MacAddress& mac,
             const peer::KeyRing& key, std::span<const Counter> gateway_reply_counts, FrameSender send_frame,
             AddressGetter get_arp_sender);

  // The VLAN with the longest frames. Its probes have the full size, unless LinkProber covers it.
  static const port::VlanTags& find_longest_tags(const port::XdpSettings& settings);

  // Ignores a frame that is neither a VLAN probe nor an answer.
  void handle_frame(const port::EthernetFrame& frame);
  void send_due_probes(MonotonicNs now_ns);
  [[nodiscard]] bool has_missing_vlan() const;

 private:
  static constexpr std::uint64_t kMaxUnansweredCount = 3;

  struct Vlan {
    port::VlanTags tags;
    bool has_full_size_probes = false;
    std::optional<port::MacAddress> peer_mac;  // Of a node's last answer.
    std::uint64_t answer_round = 0;            // Of that answer, or the first round.
    std::uint64_t unanswered_arp_count = kMaxUnansweredCount;
    std::uint64_t gateway_reply_count = 0;
  };

  void record_gateway_replies(std::size_t index);
  void probe_vlan(std::size_t index);
  void finish_round();
  void send_message(const Vlan& vlan, const port::MacAddress& destination, std::uint8_t operation,
                    std::uint64_t round);

  const std::uint8_t group_id_;
  const std::uint8_t self_;
  const port::MacAddress mac_;
  const std::optional<Ipv4Address> gateway_;
  const std::uint32_t settings_hash_;
  const peer::KeyRing key_;
  const std::span<const Counter> gateway_reply_counts_;
  const FrameSender send_frame_;
  const AddressGetter get_arp_sender_;
  std::vector<Vlan> vlans_;
  std::uint64_t round_ = generate_random_word() >> 1;  // Random, so that recorded answers do not count.
  std::size_t next_index_ = 0;
  MonotonicNs next_probe_ns_ = 0;
  VlanMask working_mask_;
  VlanMask peer_mask_;         // The union of this round's answers.
  VlanMask other_nodes_mask_;  // That of the previous round's.
  // The first VLAN that works only for other nodes, and the rounds for which it has been that.
  std::optional<std::size_t> missing_index_;
  std::uint64_t missing_round_count_ = 0;
};

}  // namespace ftnat::attach
