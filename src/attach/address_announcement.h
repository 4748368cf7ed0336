#pragma once

#include <array>

#include "port/xdp/interface.h"

namespace ftnat::attach {

// Broadcasts a gratuitous ARP request (RFC 5227, section 3) for each IPv4 address of the machine's other
// Ethernet interfaces, on its own interface. That corrects the neighbours for which a traffic interface has
// answered: see port::restrict_kernel_arp(). A frame that an interface refuses is lost.
void announce_other_addresses(const std::array<port::Interface, 2>& traffic_interfaces);

}  // namespace ftnat::attach
