// What a server needs of memif 2.0, the protocol of DPDK's and VPP's shared-memory interface.
//
// The client owns all memory, and passes it in *regions* over a Unix socket. A queue has a ring in each
// direction. In both, the client advances `head` over the descriptors that it has filled in, with a frame or
// an empty buffer, and the server advances `tail` over those that it has read or written.
#pragma once

#include <array>
#include <atomic>

#include "base/types.h"

namespace ftnat::bench::memif {

constexpr std::uint16_t kVersion = 0x0200;
constexpr std::uint32_t kRingCookie = 0x3E31F20;
constexpr std::uint16_t kFromClientFlag = 1;   // In AddRing::flags.
constexpr std::uint16_t kNoInterruptFlag = 1;  // In Ring::flags.

enum class MessageType : std::uint16_t {
  kAcknowledgment = 1,
  kHello,
  kInit,
  kAddRegion,  // With the region's file descriptor.
  kAddRing,    // With an event descriptor.
  kConnect,
  kConnected,
};

struct [[gnu::packed]] Hello {
  std::array<char, 32> name;
  std::uint16_t min_version;
  std::uint16_t max_version;
  std::uint16_t max_region_index;
  std::uint16_t max_to_client_ring_index;
  std::uint16_t max_from_client_ring_index;
  std::uint8_t max_ring_size_shift;
};

struct [[gnu::packed]] AddRegion {
  std::uint16_t index;
  std::uint64_t size_bytes;
};

struct [[gnu::packed]] AddRing {
  std::uint16_t flags;
  std::uint16_t index;
  std::uint16_t region_index;
  std::uint32_t offset;
  std::uint8_t size_shift;
};

struct Message {
  MessageType type{};
  std::array<std::uint8_t, 126> body{};
};
static_assert(sizeof(Message) == 128);

struct Descriptor {
  std::uint16_t flags;
  std::uint16_t region_index;
  std::uint32_t length;  // Of the frame, or of an empty buffer.
  std::uint32_t offset;
  std::uint32_t metadata;
};

// Its descriptors follow it.
struct Ring {
  std::uint32_t cookie;
  std::uint16_t flags;
  std::atomic<std::uint16_t> head;
  alignas(kCacheLineBytes) std::atomic<std::uint16_t> tail;
};
static_assert(sizeof(Ring) == 2 * kCacheLineBytes && sizeof(Descriptor) == 16);

}  // namespace ftnat::bench::memif
