// A packet socket for the frames that the steering program passes to the kernel: ARP and probes.
#pragma once

#include "attach/segment/control_link.h"
#include "base/socket.h"
#include "port/socket_drops.h"

namespace ftnat::attach {

class ControlSocket final : public ControlLink {
 public:
  // Receives only frames of frame_class.
  ControlSocket(const port::Interface& interface, FrameClass frame_class);

  void send(Bytes frame) const override;
  std::optional<port::EthernetFrame> receive() override;
  [[nodiscard]] pollfd create_poll_entry() const override { return {descriptor_.get(), POLLIN, 0}; }
  [[nodiscard]] std::uint32_t count_drops() const override { return port::count_socket_drops(descriptor_); }
  [[nodiscard]] bool has_carrier() const override;
  void enable_promiscuous_mode() const override;
  void accept_destination(const port::MacAddress& mac) const override;

 private:
  void send_long_frame(Bytes frame) const;

  std::string interface_name_;
  int interface_index_;
  FileDescriptor descriptor_;
  FileDescriptor long_frame_descriptor_;  // Receives nothing.
  std::array<std::uint8_t, port::kMaxXdpBufferBytes> buffer_{};
};

inline std::unique_ptr<ControlLink> open_control_socket(const port::Interface& interface,
                                                        FrameClass frame_class) {
  return std::make_unique<ControlSocket>(interface, frame_class);
}

}  // namespace ftnat::attach
