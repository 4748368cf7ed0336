// The stages that surround those of a PacketGroup while NAT64 is enabled.
//
// The PacketGroup's stages know only IPv4. So an IPv6 frame is replaced with a *proxy* for them: the headers
// of the IPv4 packet that has the ID of the frame's host as its source. That ID is only a prediction by the
// host index, which confirm_hosts() checks in the host's row.
//
// Each stage ends with the prefetches for the next. None changes a received frame before rewrite_packets().
#pragma once

#include "datapath/packet_group.h"
#include "packet/nat64.h"

namespace ftnat::datapath {

class Ipv6Group {
 public:
  // The stages in their order. Those of `group` run between substitute_proxies() and prefetch_hosts().
  void prefetch_headers(std::span<const Frame> frames);
  void hash_hosts(const nat::NatState& state);
  void substitute_proxies(const nat::NatState& state, const Ipv6Prefix& nat64_prefix, PacketGroup& group);
  void prefetch_hosts(const nat::NatState& state, PacketGroup& group);
  // Adds the packets of group.host_mask that need only a rewrite to group.steady_mask.
  void confirm_hosts(const GroupContext& context, const packet::Nat64Parameters& parameters,
                     PacketGroup& group);
  // Rewrites the steady packets in `mask`, of both families. group.frames then has the translated frames.
  void rewrite_packets(const PacketGroup& group, std::uint64_t mask, const Ipv6Prefix& nat64_prefix,
                       packet::IdentificationGenerator& identifications);

  [[nodiscard]] const Frame& get_received_frame(std::size_t position) const { return received_[position]; }

 private:
  template <class Value>
  using Array = PacketGroup::Array<Value>;

  struct alignas(kCacheLineBytes) Proxy {
    static constexpr std::size_t kIpOffset = 16;
    std::array<std::uint8_t, kIpOffset + packet::kMinCommonBytes> bytes;
  };

  std::span<const Frame> received_;
  std::uint64_t ipv6_mask_ = 0;  // From substitute_proxies() on, the frames with a proxy.
  Array<Frame> frames_;          // PacketGroup::frames.
  Array<const std::uint8_t*> ipv6_headers_;
  Array<std::uint64_t> host_hashes_;
  Array<Ipv6Address> inbound_hosts_;
  Array<Proxy> proxies_;
};

}  // namespace ftnat::datapath
