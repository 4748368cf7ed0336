#pragma once

#include "attach/segment/control_frame.h"
#include "attach/segment/control_link.h"

namespace ftnat::attach {

// Sends control frames that have the VLAN tags `tags`, padded with zeros.
class PaddedFrameSender {
 public:
  // `link` outlives the sender.
  PaddedFrameSender(const port::Interface& interface, const port::VlanTags& tags, const ControlLink& link)
      : mac_(interface.mac),
        tags_(tags),
        link_(link),
        max_payload_bytes_(interface.mtu),
        buffer_(count_frame_bytes(tags, interface.mtu)) {}

  [[nodiscard]] port::EthernetHeader create_header(const port::MacAddress& destination) const {
    return {destination, mac_, tags_};
  }
  [[nodiscard]] std::size_t get_max_payload_bytes() const { return max_payload_bytes_; }
  // payload_bytes includes the message.
  void send_frame(const ControlFrame& frame, std::size_t payload_bytes) {
    std::ranges::copy(frame, buffer_.begin());
    link_.send(Bytes(buffer_).first(count_frame_bytes(tags_, std::min(payload_bytes, max_payload_bytes_))));
  }

 private:
  const port::MacAddress mac_;
  const port::VlanTags tags_;
  const ControlLink& link_;
  const std::size_t max_payload_bytes_;
  std::vector<std::uint8_t> buffer_;
};

}  // namespace ftnat::attach
