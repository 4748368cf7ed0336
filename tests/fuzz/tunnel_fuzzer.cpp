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
  port::GatewayControl control(kGroupSize);
  Epoch forwarded_epoch = 0;
  for (; input.size() >= 5; input = input.subspan(5)) {
    const NodeIndex node = input[0] % kGroupSize;
    if (input[0] < 32) control.end_session(node);
    control.handle_report(node, {.counter = input[1],
                                 .adopted_epoch = Epoch{input[2]},
                                 .epoch = Epoch{input[3]},
                                 .request = port::Request(input[4] % 5)});
    const port::SteeringState steering = control.get_steering();
    FTNAT_ASSERT(steering.forwarded_epoch >= std::exchange(forwarded_epoch, steering.forwarded_epoch));
    FTNAT_ASSERT(steering.steered_node == port::kNoNode ||
                 control.get_report_counter(steering.steered_node) != 0);
  }
}

}  // namespace
}  // namespace ftnat

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace ftnat;
  for (const bool encrypt_frames : {false, true}) {
    std::vector<std::uint8_t> datagram(data, data + size);
    const peer::SharedKey key = peer::generate_shared_key();
    FTNAT_ASSERT(size < sizeof(port::DataHeader) ||
                 !port::DataCipher({key, key}, encrypt_frames).open_datagram(datagram));
  }
  feed_decoder({data, size});
  feed_control({data, size});
  return 0;
}
