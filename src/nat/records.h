// The log records of the NAT: inputs with their order, never table rows and never payloads.
#pragma once

#include <vector>

#include "log/batch.h"
#include "nat/events.h"
#include "nat/policy/settings.h"

namespace ftnat::nat {

enum class RecordType : std::uint8_t {
  // Inputs that change state: a StateRecord.
  kPacket = 1,
  kExpiry = 2,        // Removes the connection with this key.
  kTermination = 3,   // The operator ends the connection with this key.
  kBlockRelease = 4,  // Returns the block in the PoolAccess, which has no mapping, to the pool.
  kReservation = 5,   // Reserves ports for the subscriber.
  // Unordered.
  kTraffic = 6,    // A TrafficHeader and its entries.
  kNotice = 7,     // A NoticeRecord.
  kRuleBytes = 8,  // Part of the next barrier's firewall rules, in the order of its stream. See rule_stage.h.
};

constexpr bool is_state_record(std::uint8_t type) {
  return type >= static_cast<std::uint8_t>(RecordType::kPacket) &&
         type <= static_cast<std::uint8_t>(RecordType::kReservation);
}

// Whether a state record of this type has a packet's or a connection's key.
constexpr bool has_flow(RecordType type) {
  return type != RecordType::kBlockRelease && type != RecordType::kReservation;
}

// The second lock of a record that takes or returns a port block.
struct PoolAccess {
  Ipv4Address external_address;
  std::uint32_t address_sequence = 0;  // The address's sequence number before the record.
  // For the audit trail, which reads the log without executing it.
  Ipv4Address inside_address;
  std::uint16_t first_port = 0;
  std::uint16_t last_port = 0;
};

struct StateRecord {
  RecordType type = RecordType::kPacket;
  std::uint8_t word_count = 0;
  std::uint16_t decision_hash = 0;  // Of the change that the primary made. Replay compares it.
  std::uint32_t subscriber = 0;
  std::uint32_t subscriber_sequence = 0;  // The subscriber's sequence number before the record.
  packet::FlowInput input;
  GroupTimeMs time_ms : 62 = 0;
  // An input of a reservation: the subscriber has several blocks, and over half of its address was in use.
  std::uint64_t is_address_crowded : 1 = 0;
  // An input: the disks did not yet have the record that set the new connection's port aside.
  std::uint64_t waits_for_disk : 1 = 0;
  PoolAccess pool;  // Stored only if word_count covers it.

  static constexpr std::uint8_t kShortWordCount = 6;
  static constexpr std::uint8_t kLongWordCount = 8;
  [[nodiscard]] bool has_pool_access() const { return word_count == kLongWordCount; }
  // False if `bytes`, a record of one of the five types, has the wrong size.
  bool decode(Bytes bytes);
  // That field of such a record, without decoding the rest.
  static bool read_waits_for_disk(Bytes bytes);
};
static_assert(sizeof(StateRecord) == StateRecord::kLongWordCount * log::kLogWordBytes);
static_assert(offsetof(StateRecord, pool) == StateRecord::kShortWordCount * log::kLogWordBytes);

// Followed by entry_count entries: a 32-bit counter index and a 16-bit IP length. Additions commute and no
// verdict reads the counters, so these records need no order.
struct TrafficHeader {
  RecordType type = RecordType::kTraffic;
  std::uint8_t word_count = 0;
  std::uint16_t entry_count = 0;
};
constexpr std::size_t kTrafficEntryBytes = 6;
constexpr std::size_t kMaxTrafficEntryCount =
    (log::kMaxRecordBytes - sizeof(TrafficHeader)) / kTrafficEntryBytes;

// Counter i counts the hits of firewall rule i. The subscribers' counters follow.
constexpr std::uint32_t get_traffic_counter(std::uint32_t subscriber, Side side) {
  return kMaxFirewallRuleCount + 2 * subscriber + to_index(side);
}

// A limit refused a connection.
struct NoticeRecord {
  RecordType type = RecordType::kNotice;
  std::uint8_t word_count = 1;
  NatEventKind kind = NatEventKind::kPoolExhausted;
  std::uint8_t reserved = 0;
  Ipv4Address inside_address;
};
static_assert(sizeof(NoticeRecord) == log::kLogWordBytes);

// Appends the audit events of `batch` to `events`.
void extract_events(log::BatchView batch, std::vector<NatEvent>& events);

// Appends to `output` a batch at the same position with only the records that change state. Returns whether
// a packet waits for one of them to reach the disks.
// With keeps_counts it omits no record.
bool append_state_records(log::BatchView batch, std::vector<std::uint8_t>& output, bool keeps_counts = false);

}  // namespace ftnat::nat
