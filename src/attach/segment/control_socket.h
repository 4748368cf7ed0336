// A packet socket for the frames that the steering program passes to the kernel: ARP and fence probes.
#pragma once

#include "base/file_descriptor.h"
#include "port/xdp/interface.h"

namespace ftnat::attach {

class ControlSocket {
 public:
  explicit ControlSocket(const port::Interface& interface);

  // Never blocks. A frame that the interface refuses is lost, as on the wire. Any thread may call it.
  void send(Bytes frame) const;
  // Blocks until a frame is waiting, or for timeout_ns.
  void wait_for_frame(MonotonicNs timeout_ns) const;
  // The next frame; empty if none is waiting or it is malformed. Valid until the next call.
  std::optional<port::EthernetFrame> receive();

  [[nodiscard]] bool has_carrier() const;

 private:
  std::string interface_name_;
  FileDescriptor descriptor_;
  std::array<std::uint8_t, port::kMaxXdpBufferBytes> buffer_{};
};

}  // namespace ftnat::attach
