// A packet socket for the frames that the steering program passes to the kernel: ARP and fence probes.
#pragma once

#include "base/file_descriptor.h"
#include "port/xdp/interface.h"

namespace ftnat::port {

class ControlSocket {
 public:
  explicit ControlSocket(const Interface& interface);

  // Never blocks. A frame that the interface refuses is lost, as on the wire. Any thread may call it.
  void send(Bytes frame) const;
  // The next frame, or empty after timeout_ms or for a malformed frame. Valid until the next call.
  std::optional<EthernetFrame> receive(int timeout_ms);

  [[nodiscard]] bool has_carrier() const;

 private:
  std::string interface_name_;
  FileDescriptor descriptor_;
  std::array<std::uint8_t, kMaxXdpBufferBytes> buffer_{};
};

}  // namespace ftnat::port
