// Looks a Linux network interface up, and checks that the XDP port can work on it.
#pragma once

#include "port/xdp/ethernet.h"

namespace ftnat::port {

// An AF_XDP buffer has 2,048 or 4,096 bytes, and the kernel keeps this many in front of the frame.
constexpr std::size_t kXdpHeadroomBytes = 256;
constexpr std::size_t kMaxXdpBufferBytes = 4096;
constexpr std::uint32_t kMaxXdpMtu = kMaxXdpBufferBytes - kXdpHeadroomBytes - kMaxEthernetHeaderBytes;

struct Interface {
  std::string name;
  int index = 0;
  MacAddress mac{};
  std::uint32_t mtu = 0;
  std::uint32_t queue_count = 0;  // Queues that can both receive and transmit.
};

// Throws InputError if there is no such interface.
int find_interface_index(const std::string& name);

// Throws std::runtime_error if the interface is down.
// Throws InputError, with the command that corrects it, if the interface cannot serve `worker_count` workers
// and packets of `required_mtu` bytes, which is at most kMaxXdpMtu.
Interface inspect_interface(const std::string& name, const XdpSettings& settings, std::uint32_t worker_count,
                            std::uint32_t required_mtu);

}  // namespace ftnat::port
