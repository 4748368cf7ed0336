#pragma once

#include <arpa/inet.h>

#include <atomic>
#include <bit>
#include <optional>

#include "base/forwarding.h"
#include "base/threads.h"
#include "port/ethernet/ethernet.h"
#include "port/xdp/wire_format.h"

namespace ftnat::port {

static_assert(ForwardingLimits().read_lease_ns.get_value() >> kTickShift == kTokenLifetimeTicks);

// The source address of the frames that a node emits on one interface: a token MAC (wire_format.h), or
// without the switch filter the interface's own address. The link thread sets the token, and any thread reads
// it.
class alignas(kCacheLineBytes) SourceMac {
 public:
  static constexpr std::uint32_t kNoToken = UINT32_MAX;

  SourceMac(const MacAddress& own_mac, const XdpSettings& settings, NodeIndex self)
      : own_mac_(own_mac), group_id_(settings.group_id), self_(self) {
    if (!settings.requires_switch_filter) clear_token();
  }

  void set_token(std::uint32_t token) { token_.set(token & kTokenMask); }
  void clear_token() {
    if (token_.get() != kNoToken) token_.set(kNoToken);
  }
  [[nodiscard]] std::uint32_t get_token() const { return token_.get(); }
  static std::uint32_t backdate_token(std::uint32_t token, MonotonicNs age_ns) {
    return token == kNoToken ? token : (token - (age_ns.get_value() >> kTickShift)) & kTokenMask;
  }
  [[nodiscard]] MacAddress make_address(std::uint32_t token) const {
    if (token == kNoToken) return own_mac_;
    return std::bit_cast<MacAddress>(
        TokenMac{kTokenMacMarker, group_id_, htonl(self_ << kTokenBits | token)});
  }
  // The virtual MAC of claim_index. With a token, as the source address of a frame to the switch filter.
  [[nodiscard]] MacAddress make_virtual_address(std::uint32_t claim_index,
                                                std::uint32_t token = kNoToken) const {
    return std::bit_cast<MacAddress>(
        token == kNoToken
            ? TokenMac{kVirtualMacMarker, group_id_, htonl(claim_index << kTokenBits)}
            : TokenMac{kVirtualTokenMacMarker, group_id_, htonl(claim_index << kTokenBits | token)});
  }

  // Bit i: the node forwards the frames for the virtual MAC of claim i that arrive now.
  [[nodiscard]] std::uint8_t get_virtual_mac_mask() const { return virtual_mac_mask_.load(); }
  void add_virtual_mac(std::size_t claim_index) { virtual_mac_mask_ |= 1U << claim_index; }
  void retain_virtual_macs(std::uint8_t mask) {
    if ((virtual_mac_mask_.load() & ~mask) != 0) virtual_mac_mask_ &= mask;
  }
  // The claim of the virtual MAC at `address`, or empty for any other address.
  [[nodiscard]] std::optional<std::size_t> find_claim_index(const std::uint8_t* address) const {
    if (address[0] != kVirtualMacMarker || address[1] != group_id_) return std::nullopt;
    return address[2] >> (kTokenBits - 24);
  }
  // A switch that has forgotten a virtual MAC floods its frames to every node, and only one may forward them.
  [[nodiscard]] bool is_for_other_node(const std::uint8_t* frame, std::uint8_t virtual_mac_mask) const {
    const std::optional<std::size_t> claim_index = find_claim_index(frame);
    return claim_index && (virtual_mac_mask >> *claim_index & 1) == 0;
  }

 private:
  const MacAddress own_mac_;
  const std::uint8_t group_id_;
  const NodeIndex self_;
  Relaxed<std::uint32_t> token_;
  // Sequentially consistent: a worker that receives the answer to an announcement sees its bit.
  std::atomic<std::uint8_t> virtual_mac_mask_{0};
};

}  // namespace ftnat::port
