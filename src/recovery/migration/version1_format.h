// The log and the snapshot of format version 1, byte for byte. The files named version1_* are frozen: they
// describe stored data, so they use nothing of src/nat or src/log and do not follow changes there.
#pragma once

#include <array>
#include <optional>
#include <stdexcept>

#include "base/types.h"

namespace ftnat::recovery::version1 {

constexpr std::uint16_t kVersion = 1;
constexpr std::uint32_t kNoBlock = UINT32_MAX;
constexpr std::uint32_t kFirstPort = 1024;
constexpr std::uint32_t kRuleCounterCount = 1U << 15;  // Two counters for each subscriber follow.
constexpr std::uint64_t kTickMs = 125;
constexpr std::uint8_t kIcmp = 1, kTcp = 6, kUdp = 17;
constexpr std::uint8_t kInside = 0, kOutside = 1;

// The stored data is corrupt, or contradicts itself.
class DataError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

inline void check_data(bool condition, const char* message) {
  if (!condition) throw DataError(message);
}

// The start of a log batch and of a snapshot chunk.
struct UnitHeader {
  std::uint64_t checksum;  // XXH3 of the rest of the unit.
  std::uint32_t size_bytes;
  std::uint16_t version;
  std::uint16_t kind;
};

struct BatchHeader : UnitHeader {
  static constexpr std::uint16_t kRecords = 0, kPolicy = 1;
  std::uint64_t epoch;
  std::uint64_t batch;
  std::uint64_t group_time_ms;
  std::int64_t wall_time_ms;
};

struct ChunkHeader : UnitHeader {
  static constexpr std::uint16_t kStart = 1, kRows = 2, kEnd = 3;
  std::uint64_t index;
};

struct SnapshotInfo {
  std::uint64_t epoch;
  std::uint64_t batch;
  std::uint64_t group_time_ms;
  std::uint64_t base_batch;  // 0: a full snapshot.
  std::uint64_t lineage;
  std::uint64_t layout_hash;
  std::uint64_t policy_batch;
  std::uint32_t connection_end_slot;
  std::uint32_t max_connections;
};
static_assert(sizeof(BatchHeader) == 48 && sizeof(ChunkHeader) == 24 && sizeof(SnapshotInfo) == 64);

struct Segment {
  static constexpr std::uint8_t kFin = 0x01, kSyn = 0x02, kRst = 0x04, kAck = 0x10;
  std::uint32_t sequence;
  std::uint32_t acknowledgment;
  std::uint16_t payload_length;
  std::uint8_t flags;
  std::uint8_t window_scale;  // 0xFF: none.
};

// A record that takes or returns a port block has 8 words. Others have 6, and end before external_address.
struct Record {
  static constexpr std::uint8_t kPacket = 1, kExpiry = 2, kTermination = 3, kBlockRelease = 4;
  std::uint8_t type;
  std::uint8_t word_count;
  std::uint16_t decision_hash;
  std::uint32_t subscriber;
  std::uint32_t subscriber_sequence;
  std::uint32_t local_address;
  std::uint32_t remote_address;
  std::uint16_t local_port;
  std::uint16_t remote_port;
  std::uint8_t protocol;
  std::uint8_t side;
  std::uint16_t reserved;
  Segment tcp;
  std::uint64_t time_ms;
  std::uint32_t external_address;
  std::uint32_t address_sequence;
  std::uint32_t inside_address;
  std::uint16_t first_port;
  std::uint16_t last_port;

  [[nodiscard]] bool has_block() const { return word_count == 8; }
};
static_assert(sizeof(Record) == 64);

struct TcpState {
  // Shifted left by the side.
  static constexpr std::uint8_t kSyn = 0x01, kFin = 0x04, kPendingSyn = 0x10;
  static constexpr std::uint8_t kReset = 0x40;
  static constexpr std::uint8_t kAdvanced = 0x80;  // A watermark has moved past its SYN.
  std::array<std::uint32_t, 2> watermarks;         // By side.
  std::uint32_t pending_sequence;
  std::array<std::uint8_t, 2> window_scales;
  std::uint8_t pending_window_scale;
  std::uint8_t flags;
};

struct ConnectionRow {
  static constexpr std::uint8_t kStatic = 0x01, kExempt = 0x02, kHairpin = 0x04, kHasOutbound = 0x08,
                                kTerminated = 0x10;
  // The values of timeout_class.
  static constexpr std::uint8_t kTcpOpening = 0, kTcpEstablished = 1, kTcpClosed = 2, kUdpTimeout = 3,
                                kDnsTimeout = 4, kIcmpTimeout = 5;
  std::array<std::uint32_t, 2> local_addresses;  // By side.
  std::array<std::uint16_t, 2> local_ports;
  std::uint32_t remote_address;
  std::uint16_t remote_port;
  std::uint8_t protocol;  // 0 in an unused row.
  std::uint8_t flags;
  std::uint32_t subscriber;
  std::uint64_t deadline_ms : 61;
  std::uint64_t timeout_class : 3;
  TcpState tcp;
};
static_assert(sizeof(ConnectionRow) == 48);

struct SubscriberRow {
  std::uint32_t sequence;
  std::uint32_t paired_address;  // 1 + the address's index; 0: none.
  std::uint64_t rate_arrival_us;
};

struct BlockRow {
  std::uint32_t owner : 27;      // 1 + the subscriber; 0: free.
  std::uint32_t generation : 5;  // The policy's recovery generation when the block was taken.
  // Meaningful while no port is in use. For a free block: the end of the recovery quarantine, if the block
  // was of an earlier generation at its release.
  std::uint32_t quarantine_end_tick;
};

struct CounterRow {
  std::uint64_t packet_count;
  std::uint64_t byte_count;
};

}  // namespace ftnat::recovery::version1
