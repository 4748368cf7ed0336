// The devices of both interfaces, each with its steering program. The two sides of a trunk share devices.
#pragma once

#include <thread>

#include "base/file_descriptor.h"
#include "base/threads.h"
#include "port/xdp/bpf_program.h"
#include "port/xdp/interface.h"

namespace ftnat::port {

struct XdpDevice : Device {
  XdpDevice(const Device& device, const std::array<Interface, 2>& interfaces,
            std::uint8_t virtual_mac_group_id, bool has_multi_buffer, bool receives_ipv6);

  SteeringConstants constants;
  BpfProgram program;
  FileDescriptor link;  // A BPF link, unlike a netlink attachment, ends with the process.
};

// Any thread may call it.
class XdpDevices {
 public:
  // `interfaces` is indexed by Side. See SteeringConstants and SocketSettings for the others.
  explicit XdpDevices(const std::array<Interface, 2>& interfaces, std::uint8_t virtual_mac_group_id = 0,
                      bool has_multi_buffer = false, bool receives_ipv6 = false);

  [[nodiscard]] const std::array<Interface, 2>& get_interfaces() const { return interfaces_; }
  [[nodiscard]] const std::vector<XdpDevice>& get_devices() const { return devices_; }
  [[nodiscard]] bool receives_ipv6() const { return devices_.front().constants.receives_ipv6 != 0; }
  // The index of the device on which a flow leaves: on a bond, one of the active members.
  [[nodiscard]] std::size_t select_device(Side side, std::uint32_t flow_hash) const;

  // The kernel receives BFD and BGP packets until the end_ns of the latest call.
  void set_session_deadline(MonotonicNs end_ns) const;
  // Counts the BFD packets in the state Up that the kernel has received.
  [[nodiscard]] std::uint64_t count_bfd_packets(Side side) const;
  // Whether all of the router's BGP sessions have ended, as far as its packets since the first call show.
  [[nodiscard]] bool has_bgp_session_ended(Ipv4Address router) const;
  void forget_bgp_session(Ipv4Address router) const;

 private:
  void update_active_devices();

  const std::array<Interface, 2> interfaces_;
  std::vector<XdpDevice> devices_;
  std::array<Relaxed<std::uint64_t>, 2> active_masks_;  // By Side, with a bit for each of devices_. Never 0.
  std::jthread bond_thread_;
};

}  // namespace ftnat::port
