#pragma once

#include "attach/segment/control_frame.h"
#include "attach/segment/control_socket.h"

namespace ftnat::attach {

// Sends control frames that have the VLAN tags `tags`, padded with zeros.
class PaddedFrameSender {
 public:
  // `socket` outlives the sender. A packet socket lets a frame exceed the MTU only by an outer 802.1Q tag.
  PaddedFrameSender(const port::Interface& interface, const port::VlanTags& tags, const ControlSocket& socket)
      : mac_(interface.mac),
        tags_(tags),
        socket_(socket),
        buffer_(interface.mtu + count_header_bytes({tags[0] >> 16 == port::kEtherTypeVlan ? tags[0] : 0})) {}

  [[nodiscard]] port::EthernetHeader create_header(const port::MacAddress& destination) const {
    return {destination, mac_, tags_};
  }
  [[nodiscard]] std::size_t get_max_payload_bytes() const {
    return buffer_.size() - count_header_bytes(tags_);
  }
  void send_frame(const ControlFrame& frame, std::size_t payload_bytes) {
    std::ranges::copy(frame, buffer_.begin());
    socket_.send(Bytes(buffer_).first(
        std::clamp(count_header_bytes(tags_) + payload_bytes, frame.size(), buffer_.size())));
  }

 private:
  static std::size_t count_header_bytes(const port::VlanTags& tags) {
    return port::kMaxEthernetHeaderBytes - std::ranges::count(tags, 0U) * port::kVlanTagBytes;
  }

  const port::MacAddress mac_;
  const port::VlanTags tags_;
  const ControlSocket& socket_;
  std::vector<std::uint8_t> buffer_;
};

}  // namespace ftnat::attach
