// The encoding of the port audit trail. Files and backfill messages are sequences of checksummed blocks:
//
//   header | AuditSpan... | page address... | AuditRecord...
//
// A record is one reservation, allocation or release. A span states that a range of log batches is covered:
// the same file holds every record of those batches. All integers are little-endian.
#pragma once

#include <algorithm>
#include <array>
#include <iterator>
#include <optional>
#include <utility>
#include <vector>

#include "base/clock_error.h"
#include "nat/events.h"

namespace ftnat::audit {

constexpr std::uint16_t kAuditFormatVersion = 1;
constexpr std::size_t kAuditBlockHeaderBytes = 32;

// The wall time and the group time of one batch.
struct AuditTime {
  WallTimeMs wall_ms = 0;
  std::int64_t group_ms = 0;
  bool operator==(const AuditTime&) const = default;
};

// The batches after `predecessor` up to `last`. They have one branch and one bound on the clock error, and
// the wall clock did not step. Every LogPosition in the trail has the branch ID as its epoch; see
// log::BatchHeader. In the files of releases before 0.3.0, each epoch is a branch.
struct AuditSpan {
  // The group was not serving before the first batch, so wall time that group time lacks is not a clock step.
  static constexpr std::uint32_t kFollowsDowntime = 1;
  // Stands for the whole log up to `last`. Its records are the allocations still in force there.
  static constexpr std::uint32_t kBaseline = 2;
  // A baseline that was computed from a trail with a gap.
  static constexpr std::uint32_t kIncomplete = 4;
  // A baseline that replaced a clock error, a clock step, a recovery or the release of a static mapping, so
  // that its records do not settle a time before its end.
  static constexpr std::uint32_t kLossy = 8;
  // The first batch follows a recovery, so records may be lost between `predecessor` and it.
  static constexpr std::uint32_t kFollowsRecovery = 16;
  // Never stored. The next span of an AuditHistory branches off at `last`, and last_time is of a later batch.
  static constexpr std::uint32_t kTruncated = 32;

  LogPosition predecessor;
  LogPosition last;
  AuditTime first_time;
  AuditTime last_time;
  std::uint32_t flags = 0;
  ClockError clock_error = ClockError::kUnmeasured;
  std::array<std::uint8_t, 3> reserved{};

  [[nodiscard]] bool has_flag(std::uint32_t flag) const { return (flags & flag) != 0; }
  [[nodiscard]] LogPosition get_first() const { return {last.epoch, predecessor.batch + 1}; }
  bool operator==(const AuditSpan&) const = default;
};
static_assert(sizeof(AuditSpan) == 72);

struct AuditRecord {
  BatchIndex batch = 0;  // The branch is that of the file's spans.
  nat::NatEvent event;
};
constexpr std::size_t kAuditRecordBytes = sizeof(BatchIndex) + sizeof(nat::PackedEvent);  // In a file.

struct AuditBlock {
  std::vector<AuditSpan> spans;
  std::vector<Ipv4Address> page_addresses;  // Only in the first block of a sealed file.
  std::vector<AuditRecord> records;
  bool is_index = false;  // The first block of a sealed file.
};

template <class Element>
void append_elements(const std::vector<Element>& elements, std::vector<std::uint8_t>& output) {
  const auto* data = reinterpret_cast<const std::uint8_t*>(elements.data());
  output.insert(output.end(), data, data + elements.size() * sizeof(Element));
}

// `input` has at least `count` elements.
template <class Element>
std::vector<Element> consume_elements(Bytes& input, std::size_t count) {
  std::vector<Element> elements(count);
  std::copy_n(input.data(), count * sizeof(Element), reinterpret_cast<std::uint8_t*>(elements.data()));
  input = input.subspan(count * sizeof(Element));
  return elements;
}

inline void append_event(const nat::NatEvent& event, std::vector<std::uint8_t>& output) {
  const nat::PackedEvent packed = nat::pack_event(event);
  std::ranges::copy(get_object_bytes(packed), std::back_inserter(output));
}

// `input` has at least one nat::PackedEvent.
inline nat::NatEvent consume_event(Bytes& input) {
  return nat::unpack_event(
      load_unaligned<nat::PackedEvent>(std::exchange(input, input.subspan(sizeof(nat::PackedEvent))).data()));
}

// Appends the block to `output`.
void encode_audit_block(const AuditBlock& block, std::vector<std::uint8_t>& output);
// The size of the block that starts with `header`, or nothing if that is no header. Every format version
// keeps the header's size fields and checksum, which tell a later version from a damaged block.
std::optional<std::size_t> get_audit_block_size(Bytes header);
// Whether `header` is that of a sealed file's first block. get_audit_block_size() has accepted it.
bool is_audit_index(Bytes header);
// Empty if the size or the checksum is wrong.
std::optional<std::uint16_t> get_audit_block_version(Bytes bytes);
// Checks the size, the checksum, the version and the ranges of the fields.
std::optional<AuditBlock> decode_audit_block(Bytes bytes);

}  // namespace ftnat::audit
