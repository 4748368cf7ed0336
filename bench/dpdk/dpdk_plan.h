// The devices of `ftnat bench --port dpdk`. Each node has one trunk to the switch, with a VLAN for each side.
// It has a traffic queue for each pair of a worker and a generator thread, so that no two threads share a
// ring.
#pragma once

#include "config/config.h"
#include "port/ring/ring_file.h"

namespace ftnat::bench {

enum class DpdkDeviceKind : std::uint8_t {
  kMemif,  // Zero-copy at the node, on huge pages.
  kVhost,  // virtio-user at the node, without huge pages.
};

constexpr port::MacAddress kNodeMac = {0x02, 0, 0, 0, 1, 0};
// These two are indexed by Side.
constexpr std::array<port::MacAddress, 2> kNextHopMacs = {{{0x02, 0, 0, 0, 2, 0}, {0x02, 0, 0, 0, 2, 1}}};
constexpr std::array<std::uint16_t, 2> kSideVlanIds = {101, 102};

// Selects the DPDK port, with as many buffers as `layout` has. Throws InputError if `kind` has too few
// queues.
void configure_dpdk_port(config::Config& config, DpdkDeviceKind kind, const port::RingLayout& layout);
// Sets each node's device, which depends on keys that an override may have changed since.
void name_dpdk_devices(config::Config& config, DpdkDeviceKind kind);
// The Unix socket by which a node's device reaches the switch.
std::string get_socket_path(const config::Config& config, NodeIndex node);

}  // namespace ftnat::bench
