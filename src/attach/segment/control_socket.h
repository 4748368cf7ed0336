// A packet socket for the frames that the steering program passes to the kernel: ARP and probes.
#pragma once

#include "base/socket.h"
#include "port/socket_drops.h"
#include "port/xdp/interface.h"

namespace ftnat::attach {

// kProbes are the frames with kEtherTypeProbe or kIpProtocolProbe, but for neighbour lists.
enum class FrameClass { kProbes, kOther };

class ControlSocket {
 public:
  // Receives only frames of frame_class.
  ControlSocket(const port::Interface& interface, FrameClass frame_class);

  // Never blocks. A frame that the interface refuses is lost, as on the wire. Any thread may call it.
  // VLAN tags do not count toward the MTU. A frame that exceeds it by its tags must end with padding.
  void send(Bytes frame) const;
  [[nodiscard]] pollfd create_poll_entry() const { return {descriptor_.get(), POLLIN, 0}; }
  // The next frame; empty if none is waiting or it is malformed. Valid until the next call.
  std::optional<port::EthernetFrame> receive();

  [[nodiscard]] std::uint32_t count_drops() const { return port::count_socket_drops(descriptor_); }
  [[nodiscard]] bool has_carrier() const;
  // Until the socket is closed. It turns the interface's VLAN filter off.
  void enable_promiscuous_mode() const;

 private:
  void send_long_frame(Bytes frame) const;

  std::string interface_name_;
  int interface_index_;
  FileDescriptor descriptor_;
  FileDescriptor long_frame_descriptor_;  // Receives nothing.
  std::array<std::uint8_t, port::kMaxXdpBufferBytes> buffer_{};
};

}  // namespace ftnat::attach
