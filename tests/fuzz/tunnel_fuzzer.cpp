// Feeds the input to the frame decoder and the router as if its tags were valid.
#include <algorithm>

#include "base/errors.h"
#include "port/router.h"
#include "port/tunnel/frame_codec.h"
#include "tests/port/memory_port.h"

namespace ftnat {
namespace {

// Each datagram of the input is a node and a sequence number in one byte, a size and that many bytes.
void feed_decoder(Bytes input) {
  MemoryQueue queue;
  port::FrameDecoder decoder(queue);
  while (input.size() > 2) {
    const Bytes bytes = input.subspan(2, std::min<std::size_t>(input[1], input.size() - 2));
    const std::vector<std::uint8_t> payload(bytes.begin(), bytes.end());  // So that ASan sees its end.
    decoder.start_datagram({.sequence = input[0] % 64U, .node = static_cast<std::uint16_t>(input[0] / 64)},
                           payload);
    for (std::array<Frame, 2> frames; decoder.has_input();) {
      queue.transmit(std::span(frames).first(decoder.decode_frames(frames)), {});
    }
    input = input.subspan(2 + bytes.size());
  }
  for (const std::uint16_t node : {0, 1, 2}) decoder.start_datagram({.node = node}, {});
  FTNAT_ASSERT(queue.get_owned_count() == 0);
}

// Each heartbeat is five bytes of the input. While a healthy node has just been heard, only such nodes get
// traffic. A node that returns from an absence needs two heartbeats for that.
void feed_router(Bytes input, SteeringMode mode) {
  port::Router router(mode);
  std::array<bool, kGroupSize> was_heard{};
  MonotonicNs now_ns = 0;
  for (; input.size() >= 5; input = input.subspan(5)) {
    now_ns += convert_ms_to_ns(input[0]);
    const ForwarderState state{.health = Health(input[1] % 4), .primary_epoch = Epoch{input[2]}};
    const NodeIndex node = input[3] % kGroupSize;
    const bool has_returned = std::exchange(was_heard[node], true) &&
                              router.get_states()[node].is_suspected &&
                              router.get_states()[node].health == Health::kWithdrawn;
    for (int index = 0; index < (has_returned ? 2 : 1); ++index)
      router.handle_heartbeat(node, state, convert_ms_to_ns(input[4]), now_ns);
    const ForwarderState& selected =
        router.get_states()[router.update_forwarders(now_ns).select_node(input[0])];
    FTNAT_ASSERT(state.health != Health::kHealthy ||
                 (selected.health == Health::kHealthy && !selected.is_suspected));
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
  for (const SteeringMode mode : {SteeringMode::kPrimary, SteeringMode::kSpread})
    feed_router({data, size}, mode);
  return 0;
}
