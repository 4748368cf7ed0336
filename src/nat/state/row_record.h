// The stored form of RowChanges: what the log on disk keeps of a state record. docs/internals/disk-format.md
// defines it. It has values and no inputs, so a reader needs none of the rules that chose them.
//
//   RowRecordHeader | the parts that the header names, in the order of its bits | zeros to a whole word
//
// Example: a packet extends a UDP deadline. The record has the header (12 bytes), the SlotPart (8)
// and the one 32-bit word of the row that changed.
#pragma once

#include "base/memory.h"
#include "log/batch.h"
#include "nat/policy/address_ranges.h"
#include "nat/pool/block_tree.h"
#include "nat/state/connection.h"
#include "packet/flow.h"

namespace ftnat::nat {

class NatState;
struct RowChanges;

enum class ConnectionChange : std::uint16_t { kNone = 0, kUpdate = 1, kInsert = 2, kRemove = 3 };

// The second lock of a record that takes, allocates or returns a port block, or ends its quarantine.
struct PoolAccess {
  // As last_port: the audit trail has the block's assignment, so the record is no event.
  static constexpr std::uint16_t kAssignedBlock = 0;

  // The record inserts or removes a ConnectionKind::kSharedPortless, and has its key.
  [[nodiscard]] bool is_portless() const { return first_port == 0; }

  Ipv4Address external_address;
  std::uint32_t address_sequence = 0;  // The address's sequence number before the record.
  // For the audit trail, which reads the log without applying it.
  Ipv4Address inside_address;
  std::uint16_t first_port = 0;
  std::uint16_t last_port = 0;
};
static_assert(sizeof(PoolAccess) == 16);

struct [[gnu::packed, gnu::may_alias]] RowRecordParts {
  std::uint16_t has_pool_access : 1;
  ConnectionChange connection_change : 2;
  std::uint16_t has_outside_key : 1;  // The input has the external endpoint, not the inside one.
  std::uint16_t
      connection_word_mask : 6;  // Which of the six 32-bit words from the row's deadline are stored.
  std::uint16_t has_paired_address : 1;
  std::uint16_t rate_arrival_mask : 2;  // By Side.
  // The new connection's external port leaves the first set of reserved ports. This part has no bytes.
  std::uint16_t takes_reserved_port : 1;
  std::uint16_t has_reservations : 1;
  std::uint16_t has_blocks : 1;
};

// Names the connection of a record, and orders the record among those of its slot.
struct SlotPart {
  std::uint32_t slot;
  // The row's sequence number before the record. For an insertion, the slot's age: at least this many batches
  // before the record's, and at least one, it was freed or the epoch began.
  std::uint16_t order;
  std::uint8_t flags;  // The row's new ones.
  // Not 0: the record reads and changes only its row, and not the flags. It has no subscriber sequence
  // number.
  std::uint8_t is_ordered_by_row;
};

// The inside address is the subscriber's. The external address follows, but see get_key_end_offset().
struct StoredKey {
  Ipv4Address remote_address;
  std::uint16_t remote_port;
  packet::Protocol protocol;
  std::uint8_t flags;
  std::array<std::uint16_t, 2> local_ports;  // By Side.
};

// Names an IPv6 subscriber to a reader that has only the record.
struct [[gnu::packed]] Ipv6Identity {
  std::uint64_t high_bits = 0;  // These two are the connection's host, or else the prefix's first address.
  std::uint64_t low_bits = 0;
  std::uint32_t prefix_length = 0;  // 0: the subscriber is an IPv4 one.

  [[nodiscard]] Ipv6Address get_address() const { return {high_bits, low_bits}; }
  [[nodiscard]] Ipv6Prefix get_prefix() const {
    const auto length = static_cast<std::uint8_t>(std::min(prefix_length + 0, 64U));
    return {mask_address(get_address(), length), length};
  }
};

constexpr unsigned kSubscriberBitCount = std::countr_zero(kMaxSubscriberCount);

constexpr std::size_t kRowRecordHeaderBytes = 12;

// `bits` has the first four of the RowRecordParts, and then the header's four from has_host_id on. A
// record without a slot finds its row by the input's key, which alone may lack the external address.
constexpr std::size_t compute_key_end_offset(unsigned bits) {
  const auto change = static_cast<ConnectionChange>(bits >> 1 & 3);
  const bool has_slot = (bits & 128) != 0;
  const bool has_whole_key = change == ConnectionChange::kInsert || (bits & 32) != 0;
  const bool has_key = has_whole_key || (change != ConnectionChange::kNone && !has_slot);
  const bool has_external_address = has_whole_key || ((bits & 8) != 0 && !has_slot);
  const bool has_identity = (bits & (1 | 32)) != 0;
  const std::size_t host_bytes = (bits & 16) != 0
                                     ? sizeof(Ipv4Address) + (has_identity ? sizeof(Ipv6Identity) : 0)
                                 : (bits & 32) != 0 ? sizeof(Ipv4Address)
                                                    : 0;
  return host_bytes + kRowRecordHeaderBytes + (bits & 1) * sizeof(PoolAccess) +
         (has_slot ? sizeof(SlotPart) : 0) + (has_key ? sizeof(StoredKey) : 0) +
         (has_external_address ? sizeof(Ipv4Address) : 0);
}

// Read in place: a copy goes through the stack.
struct [[gnu::packed, gnu::may_alias]] RowRecordHeader {
  std::uint8_t type;
  std::uint8_t word_count;
  RowRecordParts parts;
  std::uint32_t subscriber : kSubscriberBitCount;
  std::uint32_t added_word_mask : 2;  // Continues connection_word_mask, for the row's last two words.
  // The subscriber is an IPv6 one, and the record has a key or a pool access. The connection's host ID, or 0,
  // follows those. With a pool access or is_connection_event, an Ipv6Identity follows that.
  std::uint32_t has_host_id : 1;
  // It opens a logged connection. It has the key, and an IPv4 subscriber's address after that, so that a
  // reader of the batch alone knows all three endpoints.
  std::uint32_t is_connection_event : 1;
  std::uint32_t has_tagged_parts : 1;  // Reserved: no record has a tag yet.
  std::uint32_t has_slot : 1;          // Every record with a connection has, since format version 5.
  std::uint32_t subscriber_sequence;   // The subscriber's sequence number before the record.

  // Which of the eight 32-bit words from the row's deadline are stored.
  [[nodiscard]] unsigned get_word_mask() const { return parts.connection_word_mask | added_word_mask << 6; }
  [[nodiscard]] bool has_key() const {
    return has_whole_key() | ((parts.connection_change != ConnectionChange::kNone) & !has_slot);
  }
  [[nodiscard]] std::size_t get_slot_offset() const {
    return sizeof *this + parts.has_pool_access * sizeof(PoolAccess);
  }
  [[nodiscard]] std::size_t get_key_offset() const { return get_slot_offset() + has_slot * sizeof(SlotPart); }
  [[nodiscard, gnu::always_inline]] std::size_t get_key_end_offset() const {
    static constexpr auto kOffsets = [] {
      std::array<std::uint8_t, 256> offsets{};
      for (unsigned bits = 0; bits < offsets.size(); ++bits) offsets[bits] = compute_key_end_offset(bits);
      return offsets;
    }();
    const auto* bytes = reinterpret_cast<const std::uint8_t*>(this);
    return kOffsets[bytes[offsetof(RowRecordHeader, parts)] % 16 |
                    (bytes[offsetof(RowRecordHeader, subscriber_sequence) - 1] & 0xF0)];
  }

 private:
  [[nodiscard]] bool has_whole_key() const {
    return (parts.connection_change == ConnectionChange::kInsert) | (is_connection_event != 0);
  }
};
static_assert(sizeof(RowRecordHeader) == kRowRecordHeaderBytes);

constexpr std::size_t kMinInsertionRecordBytes = 32;
constexpr std::size_t kMaxRowRecordBytes = 240;

// Writes the record of `changes` to `output`, which has room for kMaxRowRecordBytes, and returns its size
// without padding. The caller fills in the type and word_count. pool_access may be null.
// key_side is that of the input's key; it is kInside if there is none.
std::size_t encode_row_record(const RowChanges& changes, Side key_side, const PoolAccess* pool_access,
                              std::uint32_t port_block_size, std::uint8_t* output);

// The same for an update that is ordered by its row. Returns 0 if the two rows are equal.
std::size_t encode_update_row_record(const Connection& before, const Connection& after, Side key_side,
                                     std::uint32_t slot, std::uint8_t* output);

// An outbound connection that keeps its subscriber's address and blocks, and does not wait for the disks.
struct PlainInsertion {
  Connection connection;
  std::uint32_t slot;
  std::uint32_t subscriber_sequence;  // Before the record.
  std::uint64_t rate_arrival_us;      // The subscriber's new outbound one, or 0 if that is unchanged.
  std::uint16_t slot_age;
  bool takes_reserved_port;
};
// The removal of a connection that changes no block but its own, and no quarantine row.
struct PlainRemoval {
  Connection connection;
  std::uint32_t slot;
  std::uint32_t subscriber_sequence;  // Before the record.
  std::uint32_t block;                // kNoIndex if its row is unchanged.
  BlockRow block_row;
};
// These two write what encode_row_record() would for the same changes.
std::size_t encode_insertion_row_record(const PlainInsertion& insertion, std::uint8_t* output);
std::size_t encode_removal_row_record(const PlainRemoval& removal, std::uint8_t* output);

// A view of a record that is long enough for its header, its pool access, its slot and its key, and has no
// reserved bit. Bytes after its last part are ignored.
class RowRecordView {
 public:
  RowRecordView() = default;
  // `record` is one whole record of a batch.
  static std::optional<RowRecordView> parse(Bytes record) {
    const RowRecordView view(record.data());
    if (record.size() < sizeof(RowRecordHeader)) return std::nullopt;
    const RowRecordHeader& header = view.get_header();
    if (record.size() < header.get_key_end_offset() || header.has_tagged_parts) return std::nullopt;
    return view;
  }

  [[nodiscard]] const RowRecordHeader& get_header() const {
    return *reinterpret_cast<const RowRecordHeader*>(data_);
  }
  [[nodiscard]] Bytes get_bytes() const { return {data_, get_header().word_count * log::kLogWordBytes}; }
  // size_bytes is at most one cache line.
  void prefetch_bytes(std::size_t size_bytes) const {
    prefetch_for_read(data_);
    prefetch_for_read(data_ + size_bytes - 1);
  }
  // Only with has_pool_access.
  [[nodiscard]] PoolAccess get_pool_access() const {
    return load_unaligned<PoolAccess>(data_ + sizeof(RowRecordHeader));
  }

  // Only with has_pool_access or is_connection_event.
  [[nodiscard]] Ipv6Identity get_ipv6_identity() const {
    if (!get_header().has_host_id) return {};
    return load_unaligned<Ipv6Identity>(data_ + get_header().get_key_end_offset() - sizeof(Ipv6Identity));
  }

  // Only with has_key().
  [[nodiscard]] StoredKey get_stored_key() const {
    return load_unaligned<StoredKey>(data_ + get_header().get_key_offset());
  }

  [[nodiscard]] bool is_ordered_by_row() const {
    return get_header().has_slot && get_slot_part().is_ordered_by_row != 0;
  }
  // Only with has_slot.
  [[nodiscard]] SlotPart get_slot_part() const {
    return load_unaligned<SlotPart>(data_ + get_header().get_slot_offset());
  }

  // Only with has_slot: whether the record is the next one of the connection in `row`.
  [[nodiscard]] bool follows_row(const Connection& row) const {
    return (row.protocol != packet::Protocol::kNone) & (row.subscriber == get_header().subscriber) &
           (row.sequence == get_slot_part().order);
  }
  // Whether it has a pool access, blocks or whole reservations.
  [[nodiscard]] bool changes_pool() const {
    return has_any_part({.has_pool_access = 1, .has_reservations = 1, .has_blocks = 1});
  }
  // See recovery/plain_records.h.
  [[nodiscard]] bool is_plain() const {
    const bool is_insertion = get_header().parts.connection_change == ConnectionChange::kInsert;
    return !changes_pool() &&
           !has_any_part(
               {.has_paired_address = 1, .rate_arrival_mask = 3, .takes_reserved_port = !is_insertion});
  }

  // The rest need a subscriber and a slot that are in range, and the first two has_key().
  // The key on the input's side.
  [[nodiscard]] packet::FlowKey get_key(const AddressRanges& numbering) const;
  // For an insertion: the connection with both keys and its flags, and zero in its other words.
  [[nodiscard]] Connection get_inserted_keys(const AddressRanges& numbering) const;
  // Fills a new `changes` from the record and the rows of `state` that it follows, and without has_slot
  // leaves an insertion without one. Returns false if the record is too short, or does not fit its slot. It
  // does not check the values.
  bool decode_changes(const NatState& state, RowChanges& changes) const;

 private:
  explicit RowRecordView(const std::uint8_t* data) : data_(data) {}

  [[nodiscard]] bool has_any_part(RowRecordParts parts) const {
    return (std::bit_cast<std::uint16_t>(get_header().parts) & std::bit_cast<std::uint16_t>(parts)) != 0;
  }
  // Only with has_key().
  [[nodiscard, gnu::always_inline]] Ipv4Address get_inside_address(const AddressRanges& numbering) const {
    const RowRecordHeader& header = get_header();
    if (!header.has_host_id) [[likely]]
      return numbering.get_address(header.subscriber);
    const bool has_identity = header.parts.has_pool_access || header.is_connection_event;
    return load_unaligned<Ipv4Address>(data_ + header.get_key_end_offset() - sizeof(Ipv4Address) -
                                       (has_identity ? sizeof(Ipv6Identity) : 0));
  }
  bool decode_connection(const NatState& state, RowChanges& changes) const;

  const std::uint8_t* data_ = nullptr;
};

inline packet::FlowKey RowRecordView::get_key(const AddressRanges& numbering) const {
  const RowRecordHeader& header = get_header();
  const std::uint8_t* data = data_ + header.get_key_offset();
  // No branch on the side, which is random. Without an outside key, the word that is read is ignored.
  const unsigned side = header.parts.has_outside_key;
  const std::array addresses{get_inside_address(numbering),
                             load_unaligned<Ipv4Address>(data + side * sizeof(StoredKey))};
  const auto local_port =
      load_unaligned<std::uint16_t>(data + offsetof(StoredKey, local_ports) + side * sizeof(std::uint16_t));
  return packet::make_flow_key({addresses[side], local_port},
                               {load_unaligned<Ipv4Address>(data),
                                load_unaligned<std::uint16_t>(data + offsetof(StoredKey, remote_port))},
                               static_cast<packet::Protocol>(data[offsetof(StoredKey, protocol)]),
                               static_cast<Side>(side));
}

inline Connection RowRecordView::get_inserted_keys(const AddressRanges& numbering) const {
  const RowRecordHeader& header = get_header();
  const std::uint8_t* data = data_ + header.get_key_offset();
  const auto key = load_unaligned<StoredKey>(data);
  return {{get_inside_address(numbering), load_unaligned<Ipv4Address>(data + sizeof key)},
          key.local_ports,
          key.remote_address,
          key.remote_port,
          key.protocol,
          key.flags,
          header.subscriber};
}

}  // namespace ftnat::nat
