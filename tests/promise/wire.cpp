// Usage: promise_wire RING_FILE QUEUE_COUNT primary|spread RECORD_FILE
// Connects standard input and output to the network end of a ring port, and records every frame with its
// time. It does not interpret frames. All three streams are sequences of an EntryHeader and a frame.
#include <poll.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstring>
#include <string>

#include "port/ring/ring_network.h"

namespace ftnat {
namespace {

enum class EntryKind : std::uint8_t { kSent, kRefused, kEmitted };

struct EntryHeader {
  MonotonicNs time_ns;  // Before a frame is sent, or after it is received.
  Epoch epoch;          // The highest of any heartbeat so far.
  std::uint16_t length;
  std::uint8_t flow_hash;
  bool is_pinned;  // The sender chooses `node`, and not the router.
  std::uint8_t queue_index;
  std::uint8_t node;
  Side side;
  EntryKind kind;
};
static_assert(sizeof(EntryHeader) == 24);

// CLOCK_MONOTONIC, as Python's time.monotonic(). The nodes use CLOCK_MONOTONIC_RAW.
MonotonicNs get_time_ns() {
  return static_cast<MonotonicNs>(
      std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count());
}

void write_entry(std::FILE* file, const EntryHeader& header, const void* frame) {
  if (std::fwrite(&header, sizeof header, 1, file) != 1 || std::fwrite(frame, header.length, 1, file) != 1)
    throw std::runtime_error("cannot write an entry");
}

// Sends and removes the complete entries at the front of `input`.
void send_entries(std::string& input, port::NetworkEnd& network, std::FILE* record) {
  port::NetworkLink& link = network.get_link(0);
  std::size_t offset = 0;
  for (EntryHeader header{}; input.size() - offset >= sizeof header;
       offset += sizeof header + header.length) {
    std::memcpy(&header, &input[offset], sizeof header);
    if (input.size() - offset < sizeof header + header.length) break;
    const char* bytes = &input[offset + sizeof header];
    port::OfferedFrame offer{.frame = {.length = header.length, .side = header.side},
                             .queue_index = header.queue_index,
                             .flow_hash = header.flow_hash,
                             .node = header.node,
                             .is_pinned = header.is_pinned};
    header.time_ns = get_time_ns();
    link.acquire({&offer, 1});
    header.epoch = network.get_fence_epoch();
    header.node = static_cast<std::uint8_t>(offer.node);
    header.kind = offer.frame.data != nullptr ? EntryKind::kSent : EntryKind::kRefused;
    if (offer.frame.data != nullptr) std::memcpy(offer.frame.data, bytes, header.length);
    link.send({&offer, 1});
    write_entry(record, header, bytes);
  }
  input.erase(0, offset);
}

void relay_frames(port::NetworkEnd& network, std::FILE* record) {
  port::NetworkLink& link = network.get_link(0);
  constexpr timespec kPollTimeout{0, 300'000};
  std::string input;
  std::array<char, 8192> chunk{};
  while (true) {
    pollfd descriptor{STDIN_FILENO, POLLIN, 0};
    if (ppoll(&descriptor, 1, &kPollTimeout, nullptr) > 0) {
      const ssize_t size_bytes = read(STDIN_FILENO, chunk.data(), chunk.size());
      if (size_bytes <= 0) return;
      send_entries(input.append(chunk.data(), size_bytes), network, record);
    }
    link.acquire({});  // The router measures silence only while it is called.
    link.send({});
    for (auto frames = link.receive(); !frames.empty(); frames = link.receive()) {
      for (const auto& [frame, node] : frames) {
        const EntryHeader header{.time_ns = get_time_ns(),
                                 .epoch = network.get_fence_epoch(),
                                 .length = frame.length,
                                 .node = static_cast<std::uint8_t>(node),
                                 .side = frame.side,
                                 .kind = EntryKind::kEmitted};
        for (std::FILE* file : {record, stdout}) write_entry(file, header, frame.data);
      }
    }
    if (std::fflush(stdout) != 0) return;
  }
}

}  // namespace
}  // namespace ftnat

int main(int argc, char** argv) try {
  if (argc != 5)
    throw std::runtime_error("usage: promise_wire RING_FILE QUEUE_COUNT primary|spread RECORD_FILE");
  ftnat::port::RingNetwork network(
      argv[1], {.queue_count = static_cast<std::uint32_t>(std::stoul(argv[2])), .buffer_count = 8192},
      std::string(argv[3]) == "spread" ? ftnat::SteeringMode::kSpread : ftnat::SteeringMode::kPrimary);
  std::FILE* record = std::fopen(argv[4], "wb");
  if (record == nullptr) throw std::runtime_error("cannot create RECORD_FILE");
  if (write(STDOUT_FILENO, "\n", 1) == 1) ftnat::relay_frames(network, record);  // "Ready".
  return std::fclose(record) == 0 ? 0 : 1;
} catch (const std::exception& error) {
  static_cast<void>(std::fprintf(stderr, "promise_wire: %s\n", error.what()));
  return 1;
}
