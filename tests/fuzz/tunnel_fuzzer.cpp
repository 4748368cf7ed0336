// Feeds the input to the frame decoder and the gateway's control as if its tags were valid.
#include <algorithm>

#include "base/errors.h"
#include "port/tunnel/frame_codec.h"
#include "port/tunnel/gateway_control.h"
#include "tests/port/memory_port.h"

namespace ftnat {
namespace {

// Each datagram of the input is a sequence number, a size and that many bytes.
void feed_decoder(Bytes input) {
  MemoryQueue queue;
  port::FrameDecoder decoder(queue);
  while (input.size() > 2) {
    const Bytes bytes = input.subspan(2, std::min<std::size_t>(input[1], input.size() - 2));
    const std::vector<std::uint8_t> payload(bytes.begin(), bytes.end());  // So that ASan sees its end.
    decoder.start_datagram({.sequence = input[0]}, payload);
    for (std::array<Frame, 2> frames; decoder.has_input();) {
      queue.transmit(std::span(frames).first(decoder.decode_frames(frames)), 0);
    }
    input = input.subspan(2 + bytes.size());
  }
  decoder.discard_input();
  FTNAT_ASSERT(queue.get_owned_count() == 0);
}

// Each report is five bytes of the input. The forwarded epoch must never decrease.
void feed_control(Bytes input) {
  const port::TunnelOptions options{.nodes = {{"a", 1}, {"a", 1}, {"a", 1}}};
  port::GatewayControl control(options);
  std::array<std::uint64_t, 4> tickets{};
  Epoch forwarded_epoch = 0;
  for (; input.size() >= 5; input = input.subspan(5)) {
    const std::uint16_t node = input[0] % tickets.size();
    const port::NodeReport report{
        .header = {.session = input[0] / 64U, .ticket = tickets[node], .counter = input[1]},
        .address_digest = port::compute_address_digest(options.nodes[0]),
        .promised_epoch = input[2],
        .epoch = input[3],
        .queue_count = 1,
        .node = node,
        .request = port::Request(input[4] % 5)};
    tickets[node] = control.handle_report(report, {}).ticket;
    const port::SteeringState steering = control.get_steering();
    FTNAT_ASSERT(steering.forwarded_epoch >= std::exchange(forwarded_epoch, steering.forwarded_epoch));
    FTNAT_ASSERT(steering.steered_node == port::kNoNode ||
                 control.get_session(steering.steered_node).header.session != 0);
  }
}

}  // namespace
}  // namespace ftnat

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace ftnat;
  FTNAT_ASSERT(!port::decode_control_message<port::NodeReport>({}, {data, size}));
  FTNAT_ASSERT(!port::decode_control_message<port::GatewayStatus>({}, {data, size}));
  feed_decoder({data, size});
  feed_control({data, size});
  return 0;
}
