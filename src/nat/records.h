// The log records of the NAT. None has a payload.
//
// A state record is an input, its order and its result. The result is a row record (row_record.h), which
// already has the order and names the row with the input's key, so only the rest of the input follows it:
//
//   row record | TcpSegment or PcpInput | zeros to a whole word | the time and some flags
//
// Replay runs the input and compares the result. The log on disk keeps only the row record.
#pragma once

#include <vector>

#include "log/batch.h"
#include "nat/events.h"
#include "nat/policy/settings.h"
#include "nat/state/row_record.h"
#include "packet/pcp.h"

namespace ftnat::nat {

enum class RecordType : std::uint8_t {
  // Inputs that change state: a StateRecord.
  kPacket = 1,
  kExpiry = 2,        // Removes the connection with this key.
  kTermination = 3,   // The operator ends the connection with this key.
  kBlockRelease = 4,  // Returns the allocated block in the PoolAccess, which has no mapping, to the pool.
  kReportedReservation = 5,  // Only in logs of version 0.2.0, where a spare block counted as allocated.
  kReservation = 9,          // Reserves ports for the subscriber.
  kSpareRelease = 10,        // Returns the spare block in the PoolAccess.
  kQuarantineEnd = 11,       // Ends an obsolete or the present quarantine of the block in the PoolAccess.
  kPrefixBinding = 12,       // These two have no input. See nat/state/binding_record.h.
  kHostBinding = 13,
  kPcpMap = 14,   // Creates, renews or deletes the ConnectionKind::kPcpMapping with this key.
  kPcpPeer = 15,  // Refreshes the connection with this key.
  // From format level 1. Inserts or prolongs the ConnectionKind::kRemoteHostRest with this inside key. The
  // record's time is its deadline.
  kRemoteHostRest = 16,
  // Unordered.
  kTraffic = 6,  // A TrafficHeader and its entries.
  kNotice = 7,   // A NoticeRecord.
  kRuleBytes =
      8,  // Part of the next policy batch's firewall rules, in the order of its stream. See rule_stage.h.
  kAnswers = 32,  // To the requests of a worker. See datapath/messages.h. They never reach a disk.
};

constexpr bool is_state_record(std::uint8_t type) {
  const auto is_between = [type](RecordType first, RecordType last) {
    return type >= static_cast<std::uint8_t>(first) && type <= static_cast<std::uint8_t>(last);
  };
  return is_between(RecordType::kPacket, RecordType::kReportedReservation) ||
         is_between(RecordType::kReservation, RecordType::kRemoteHostRest);
}

// Whether a state record of this type has a packet's or a connection's key.
constexpr bool has_flow(RecordType type) {
  return type <= RecordType::kTermination || type >= RecordType::kPcpMap;
}
constexpr bool may_bind_port(RecordType type) {
  return type == RecordType::kPacket || type == RecordType::kPcpMap;
}

// What a PCP request has in place of a TcpSegment.
struct PcpInput {
  [[nodiscard]] Endpoint get_suggestion() const { return {{words[0]}, static_cast<std::uint16_t>(words[1])}; }
  [[nodiscard]] std::uint32_t get_peer_nonce() const { return words[1] >> 16; }

  // MAP: a hash of the nonce. PEER: the suggested address, and its port below 16 bits of that hash, which
  // release 0.5.0 leaves 0.
  std::array<std::uint32_t, 2> words{};
  std::uint16_t lifetime_s = 0;
  std::uint8_t tcp_flags = 0;  // Stays zero, so that it is taken for no SYN or RST.
  packet::PcpOpcode opcode = packet::PcpOpcode::kAnnounce;
};
static_assert(offsetof(PcpInput, tcp_flags) == offsetof(packet::TcpSegment, flags));

// The input of a state record.
struct StateRecord {
  RecordType type = RecordType::kPacket;
  // An input: the disks did not yet have the record that set the new connection's port aside.
  bool waits_for_disk = false;
  bool has_pool_access = false;
  std::uint32_t subscriber = 0;
  packet::FlowInput input;
  // In replay the logged slot. Otherwise any slot, which saves a look-up if it is the connection's.
  std::uint32_t predicted_slot = 0;
  std::uint16_t slot_age = 0;  // In replay: see SlotPart::order.
  GroupTimeMs time_ms = 0;
  PoolAccess pool;
};

constexpr std::size_t kMaxStateRecordBytes = kMaxRowRecordBytes + 3 * log::kLogWordBytes;
// The size of a SYN-ACK's record. Few records are larger.
constexpr std::size_t kTypicalStateRecordBytes = 64;
using StateRecordBuffer = std::array<std::uint8_t, kMaxStateRecordBytes>;

// Returns the front of `buffer`, with the record of an input and of the changes that it causes.
Bytes encode_state_record(const StateRecord& record, const RowChanges& changes, std::uint32_t port_block_size,
                          StateRecordBuffer& buffer);
// These three write the same records to `output`, which has room for kMaxStateRecordBytes, and return the
// size. The update is ordered by its row, and has the size 0 if the two rows are equal.
std::size_t encode_update_record(const packet::FlowInput& input, GroupTimeMs time_ms, std::uint32_t slot,
                                 const Connection& before, const Connection& after, std::uint8_t* output);
std::size_t encode_opening_record(const packet::FlowInput& input, GroupTimeMs time_ms,
                                  const PlainInsertion& insertion, std::uint8_t* output);
std::size_t encode_expiry_record(GroupTimeMs time_ms, const PlainRemoval& removal, std::uint8_t* output);
// For a record without an input, whose row record is at the front of `buffer`.
Bytes finish_state_record(RecordType type, GroupTimeMs time_ms, std::size_t row_record_bytes,
                          StateRecordBuffer& buffer);
// Fills a new `record`. Returns false if `view`, whose subscriber and slot are in range, has no valid input.
bool decode_state_record(RowRecordView view, const NatState& state, StateRecord& record);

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

// A traffic record that is being filled.
class TrafficRecord {
 public:
  [[nodiscard]] bool is_empty() const { return entry_count_ == 0; }
  [[nodiscard]] bool is_full() const { return entry_count_ == kMaxTrafficEntryCount; }
  // The record is not full.
  void add_entry(std::uint32_t counter, std::uint16_t ip_length) {
    const std::size_t index = entry_count_;
    std::uint8_t* entry = &bytes_[sizeof(TrafficHeader) + index * kTrafficEntryBytes];
    std::memcpy(entry, &counter, sizeof counter);
    std::memcpy(entry + sizeof counter, &ip_length, sizeof ip_length);
    entry_count_ = index + 1;  // Last, or a loop would reload it after the stores that may alias it.
  }
  // Adds as many of `counts` as fit, and returns their number. Each Count has `counter` and ip_length.
  template <class Count>
  std::size_t add_entries(std::span<const Count> counts) {
    counts = counts.first(std::min(counts.size(), kMaxTrafficEntryCount - entry_count_));
    std::uint8_t* entry = &bytes_[sizeof(TrafficHeader) + entry_count_ * kTrafficEntryBytes];
    entry_count_ += counts.size();
#pragma GCC unroll 4
    for (const Count& count : counts) {
      // The next entry overwrites the last two bytes.
      const std::uint64_t word = count.counter | std::uint64_t{count.ip_length} << 32;
      std::memcpy(std::exchange(entry, entry + kTrafficEntryBytes), &word, sizeof word);
    }
    return counts.size();
  }
  [[nodiscard]] Bytes get_entries() const {
    return Bytes(bytes_).subspan(sizeof(TrafficHeader), entry_count_ * kTrafficEntryBytes);
  }
  // `entries` is from get_entries() of another record.
  void set_entries(Bytes entries);
  // Returns the record, as the log stores it.
  Bytes finish_record();
  void clear() { entry_count_ = 0; }

 private:
  std::size_t entry_count_ = 0;
  std::array<std::uint8_t, log::kMaxRecordBytes + log::kLogWordBytes> bytes_;
};

// Counter i counts the hits of firewall rule i. The subscribers' counters follow.
constexpr std::uint32_t get_traffic_counter(std::uint32_t subscriber, Side side) {
  return kMaxFirewallRuleCount + 2 * subscriber + to_index(side);
}

// A limit refused a connection. Only kAddressExhausted has the second word, and only an IPv6 subscriber all
// three. `protocol` is as in NatEvent.
struct NoticeRecord {
  RecordType type = RecordType::kNotice;
  std::uint8_t word_count = 1;
  NatEventKind kind = NatEventKind::kPoolExhausted;
  packet::Protocol protocol = packet::Protocol::kNone;
  Ipv4Address inside_address;
  Ipv4Address external_address;
  std::uint32_t prefix_length = 0;
  std::uint64_t prefix_bits = 0;
  std::uint64_t own_limit = 0;  // See NatEvent::get_own_limit().
};
static_assert(sizeof(NoticeRecord) == 4 * log::kLogWordBytes);

// That of a static address has the form of a port block's.
inline NatEvent make_mapping_event(const StaticMapping& mapping, NatEventKind kind, WallTimeMs wall_time_ms) {
  return {wall_time_ms,
          mapping.inside.address,
          mapping.external.address,
          mapping.external.port,
          mapping.get_last_port(Side::kOutside),
          kind,
          mapping.protocol};
}

class RecordIndex;

// Appends the audit events of `batch` to `events`. A batch on disk has them all, except the notices.
void extract_events(log::BatchView batch, std::vector<NatEvent>& events);
void extract_events(log::BatchView batch, const RecordIndex& index, std::vector<NatEvent>& events);

// Appends `batch` to `output` as the disk stores it: state records without their inputs, and unless
// keeps_counts, no traffic counts or notices. Returns whether a packet waits for the batch to reach the
// disks. Also adds the batch to `index`, unless that is null.
bool append_disk_batch(log::BatchView batch, std::vector<std::uint8_t>& output, bool keeps_counts = false,
                       RecordIndex* index = nullptr);

}  // namespace ftnat::nat
