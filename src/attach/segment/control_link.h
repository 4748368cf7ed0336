// One interface's control frames: those that the port's workers leave to the attachment. A node uses a
// ControlSocket, and the tests a simulated segment.
#pragma once

#include <poll.h>

#include <functional>
#include <memory>

#include "port/xdp/interface.h"

namespace ftnat::attach {

// kProbes are heartbeats, and path, VLAN and fence probes with their answers. kOther are ARP and neighbour
// lists.
enum class FrameClass { kProbes, kOther };

class ControlLink {
 public:
  virtual ~ControlLink() = default;

  // Never blocks. A frame that the interface refuses is lost, as on the wire. Any thread may call it.
  // VLAN tags do not count toward the MTU. A frame that exceeds it by its tags must end with padding.
  virtual void send(Bytes frame) const = 0;
  // The next frame; empty if none is waiting or it is malformed. Valid until the next call.
  virtual std::optional<port::EthernetFrame> receive() = 0;
  [[nodiscard]] virtual pollfd create_poll_entry() const = 0;
  // The frames that found the receive queue full.
  [[nodiscard]] virtual std::uint32_t count_drops() const = 0;
  [[nodiscard]] virtual bool has_carrier() const = 0;
  // These two last until the link is closed. The first turns the interface's VLAN filter off.
  virtual void enable_promiscuous_mode() const = 0;
  virtual void accept_destination(const port::MacAddress& mac) const = 0;
};

// The link receives only frames of frame_class.
using ControlLinkOpener =
    std::function<std::unique_ptr<ControlLink>(const port::Interface& interface, FrameClass frame_class)>;

}  // namespace ftnat::attach
