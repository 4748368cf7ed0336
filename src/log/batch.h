// The log format. The log is a sequence of batches. A batch holds one segment for each stream that had
// records, and a segment holds that stream's records in order. Every prefix of the log is a
// dependency-closed cut: no record depends on a record in a later batch.
//
//   BatchHeader | SegmentHeader record record ... | SegmentHeader record ... | ...
//
// All integers are little-endian and all sizes are multiples of 8. The layers above define the records.
#pragma once

#include <optional>
#include <vector>

#include "base/clock_error.h"
#include "base/types.h"

namespace ftnat::log {

constexpr std::uint16_t kLogFormatVersion = 5;
// Batches and snapshot chunks have had their layout since this version. Their rows may need a migration.
constexpr std::uint16_t kOldestParsedFormatVersion = 2;
constexpr std::size_t kLogWordBytes = 8;

enum class BatchKind : std::uint8_t {
  kRecords = 0,  // The body is segments.
  kPolicy = 1,   // The body is one opaque change that is ordered against every stream.
};

struct BatchHeader {
  // The first batch after a recovery: batches that were committed may be missing before it.
  static constexpr std::uint64_t kFollowsRecovery = 1;
  // Within an epoch: the wall time since the previous batch has passed, though the group clock stood still.
  static constexpr std::uint64_t kFollowsOutage = 0x80;
  static constexpr unsigned kRulesIdShift = 1;
  static constexpr unsigned kRulesIdCount = 64;
  static constexpr unsigned kBranchIdShift = 8;

  std::uint64_t checksum = 0;    // XXH3 of the rest of the batch.
  std::uint32_t size_bytes = 0;  // Header included.
  std::uint16_t version = kLogFormatVersion;
  BatchKind kind = BatchKind::kRecords;
  ClockError clock_error = ClockError::kUnmeasured;  // Of wall_time_ms.
  LogPosition position;
  GroupTimeMs group_time_ms = 0;  // Not before the time of any record in the batch.
  WallTimeMs wall_time_ms = 0;
  std::uint64_t flags = 0;  // The bits from kBranchIdShift on are the branch ID.

  [[nodiscard]] bool follows_recovery() const { return (flags & kFollowsRecovery) != 0; }
  [[nodiscard]] bool follows_outage() const { return (flags & kFollowsOutage) != 0; }
  // Identifies the rules that chose the results in the batch's records. It is constant within an epoch.
  [[nodiscard]] unsigned get_rules_id() const { return (flags >> kRulesIdShift) % kRulesIdCount; }
  // A branch is a part of the log in which a committed batch's index identifies it. A recovery or a start
  // from disk begins a new one, since either may resume before batches that were committed. 0 before release
  // 0.3.0.
  [[nodiscard]] std::uint64_t get_branch_id() const { return flags >> kBranchIdShift; }
};
static_assert(sizeof(BatchHeader) == 56);

constexpr std::uint64_t kMinBranchId = std::uint64_t{1} << 48;

// 0 if branch_id is an epoch, or 0.
constexpr WallTimeMs get_branch_start_ms(std::uint64_t branch_id) {
  return WallTimeMs{static_cast<std::int64_t>(branch_id < kMinBranchId ? 0 : branch_id - kMinBranchId)};
}

// BatchHeader::flags for a batch that is sealed at wall_time_ms. last_branch_id is BatchLog::get_branch_id(),
// and max_branch_id the highest ID that the node has seen before.
// A branch's ID is its start time, plus a bit that puts it above every epoch. The trail and the export order
// branches by it, so after a wrong clock it is a little above the earlier IDs instead. It then still depends
// on the time, since two recoveries from one state must not share an ID.
constexpr std::uint64_t make_batch_flags(std::uint64_t last_branch_id, bool follows_recovery,
                                         WallTimeMs wall_time_ms, std::uint64_t max_branch_id = 0) {
  constexpr std::uint64_t kIncrementCount = 1 << 16;
  const std::uint64_t clock_id =
      kMinBranchId + static_cast<std::uint64_t>(wall_time_ms.get_value()) % kMinBranchId;
  const std::uint64_t earlier_id = last_branch_id > max_branch_id ? last_branch_id : max_branch_id;
  const std::uint64_t new_branch_id =
      clock_id > earlier_id ? clock_id : earlier_id + 1 + clock_id % kIncrementCount;
  const std::uint64_t branch_id = follows_recovery || last_branch_id == 0 ? new_branch_id : last_branch_id;
  return branch_id << BatchHeader::kBranchIdShift | (follows_recovery ? BatchHeader::kFollowsRecovery : 0);
}

struct SegmentHeader {
  std::uint32_t size_bytes = 0;  // Header excluded.
  // Identifies the numbering of the slots that the records name. Before version 5 it is a stream's index.
  std::uint32_t slot_numbering_id = 0;
};

// The start of every record.
struct RecordHeader {
  std::uint8_t type = 0;
  std::uint8_t word_count = 0;  // The record's size in words of kLogWordBytes, header included.
};
constexpr std::size_t kMaxRecordBytes = UINT8_MAX * kLogWordBytes;

// A view of one well-formed batch.
class BatchView {
 public:
  // Checks the version, the size, the checksum and the framing of the batch at the front of `bytes`.
  static std::optional<BatchView> parse(Bytes bytes);
  // `data` points to a batch that was sealed or parsed before.
  explicit BatchView(const std::uint8_t* data) : data_(data) {}

  [[nodiscard]] BatchHeader get_header() const { return load_unaligned<BatchHeader>(data_); }
  [[nodiscard]] Bytes get_bytes() const { return {data_, get_header().size_bytes}; }
  [[nodiscard]] Bytes get_body() const { return get_bytes().subspan(sizeof(BatchHeader)); }

  // That of every segment. Empty if there is none.
  [[nodiscard]] std::optional<std::uint32_t> get_slot_numbering_id() const {
    if (get_header().kind != BatchKind::kRecords || get_body().empty()) return std::nullopt;
    return load_unaligned<SegmentHeader>(get_body().data()).slot_numbering_id;
  }

  // Calls visit(Bytes segment) for each segment. A policy batch has none.
  template <class Visitor>
  void visit_segments(Visitor visit) const {
    if (get_header().kind != BatchKind::kRecords) return;
    for (Bytes rest = get_body(); !rest.empty();) {
      const std::size_t size_bytes = load_unaligned<SegmentHeader>(rest.data()).size_bytes;
      visit(rest.subspan(sizeof(SegmentHeader), size_bytes));
      rest = rest.subspan(sizeof(SegmentHeader) + size_bytes);
    }
  }

 private:
  const std::uint8_t* data_;
};

// Calls visit(std::uint8_t type, Bytes record) for each record of a segment.
template <class Visitor>
void visit_records(Bytes segment, Visitor visit) {
  while (!segment.empty()) {
    // Each record's size leads to the next, and another core wrote them.
    __builtin_prefetch(segment.data() + 16 * kCacheLineBytes);
    const auto header = load_unaligned<RecordHeader>(segment.data());
    visit(header.type, segment.first(header.word_count * kLogWordBytes));
    segment = segment.subspan(header.word_count * kLogWordBytes);
  }
}

// Writes `header`, with its size and checksum filled in, over the front of `batch`, whose body is in place.
void finish_batch(BatchHeader header, MutableBytes batch);

// A batch with `body`, zero-padded to a whole word.
std::vector<std::uint8_t> build_batch(const BatchHeader& header, Bytes body);

}  // namespace ftnat::log
