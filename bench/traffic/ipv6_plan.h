// Which subscribers of a workload are IPv6-only, and their addresses. The generator knows every subscriber by
// an IPv4 address. If 100.64.0.7 is IPv6-only, the NAT knows it as 2001:db8:6440:7::/64, with one host.
#pragma once

#include "base/ipv6_address.h"

namespace ftnat::bench {

class Ipv6Plan {
 public:
  // The servers' addresses are not global, so the well-known prefix cannot stand for them.
  static constexpr Ipv6Prefix kNat64Prefix = {{0x2001'0DB8'0064'0000, 0}, 96};
  // Holds the longest frame, and a Fragment header.
  static constexpr std::uint16_t kInsideMtu = 1528;

  explicit Ipv6Plan(double ipv6_share) : threshold_(static_cast<std::uint64_t>(ipv6_share * 0x1p32)) {}

  // Multiples of the golden ratio give any range of subscribers, and so of Zipf ranks, nearly the same share.
  [[nodiscard]] bool is_ipv6(Ipv4Address subscriber) const {
    return subscriber.value * 0x9E3779B9U < threshold_;
  }

  static Ipv6Prefix get_prefix(const Ipv4Prefix& subscribers) {
    return {{kSubscriberBase | subscribers.address.value, 0},
            static_cast<std::uint8_t>(32 + subscribers.length)};
  }
  static Ipv6Address get_host(Ipv4Address subscriber) {
    return {kSubscriberBase | subscriber.value, subscriber.value * 0x9E3779B97F4A7C15};
  }
  static Ipv4Address get_subscriber(Ipv6Address address) {
    return {static_cast<std::uint32_t>(address.high)};
  }

  // The subscriber as the NAT's commands name it.
  [[nodiscard]] std::string format_subscriber(Ipv4Address subscriber) const {
    return is_ipv6(subscriber) ? to_string(get_prefix({subscriber, 32})) : to_string(subscriber);
  }
  // The reverse. Throws std::bad_optional_access for other text.
  static Ipv4Address parse_subscriber(std::string_view text) {
    const std::optional<Ipv4Address> address = parse_address(text);
    return address ? *address : get_subscriber(parse_ipv6_prefix(text).value().address);
  }

 private:
  static constexpr std::uint64_t kSubscriberBase = 0x2001'0DB8'0000'0000;

  std::uint64_t threshold_;
};

}  // namespace ftnat::bench
