#include "recovery/snapshot_scanner.h"

#include "base/errors.h"

namespace ftnat::recovery {
namespace {

constexpr std::size_t kMaxEntryBytes = 1 + sizeof(std::uint32_t) + log::kMaxRowBytes;
constexpr std::uint32_t kMaxScannedSlots = 1U << 16;  // For one chunk.
constexpr std::uint32_t kPrefetchDistance = 48;

// Returns the end of the entry.
template <class Row>
[[gnu::always_inline]] inline std::uint8_t* write_entry(log::RowAddress address, const Row& row,
                                                        std::uint8_t* entry) {
  const auto slot = static_cast<std::uint32_t>(address);
  entry[0] = address >> 32;
  std::memcpy(entry + 1, &slot, sizeof slot);
  std::memcpy(entry + 1 + sizeof slot, &row, sizeof row);
  return entry + 1 + sizeof slot + sizeof row;
}

Bytes finish_buffer(ChunkKind kind, std::uint64_t index, std::vector<std::uint8_t>& buffer,
                    const std::uint8_t* end) {
  const MutableBytes chunk(buffer.data(), end - buffer.data());
  finish_chunk(kind, index, chunk);
  return chunk;
}

}  // namespace

SnapshotScanner::SnapshotScanner(nat::NatState& state, std::size_t capture_index, SnapshotInfo info,
                                 std::size_t chunk_entry_count)
    : state_(state),
      capture_index_(capture_index),
      chunk_entry_count_(chunk_entry_count),
      capture_(state.captures.snapshots[capture_index]),
      info_(info),
      policy_(state.share_policy()),
      staged_rules_(state.rule_stage.get_rules()) {
  FTNAT_ASSERT(policy_ != nullptr && info_.base_batch <= info_.position.batch);
  capture_.arm(info_.base_batch, info_.position.batch);
  state_.counters.request_copy(capture_index_, info_.position.batch);
}

SnapshotScanner::~SnapshotScanner() {
  capture_.disarm();
  state_.counters.request_copy(capture_index_, 0);
}

std::optional<Bytes> SnapshotScanner::try_scan_chunk() {
  if (is_finished_) return Bytes();
  if (next_kind_ == ChunkKind::kStart) return write_start();
  if (next_kind_ == ChunkKind::kEnd) {
    is_finished_ = true;
    return finish_buffer(ChunkKind::kEnd, take_chunk_index(), buffer_, prepare_buffer(buffer_));
  }
  const Bytes chunk = scan_rows_chunk(buffer_);
  return chunk.empty() ? write_last_pre_images() : chunk;
}

Bytes SnapshotScanner::write_start() {
  info_.policy_batch = policy_->get_batch();
  info_.connection_end_slot = state_.get_connection_end_slot();
  info_.slot_numbering_id = policy_->get_data().slot_numbering_id;
  info_.max_connections = state_.layout.max_connections;
  auto policy =
      nat::encode_policy(policy_->get_data(), info_.base_batch != 0 && info_.policy_batch <= info_.base_batch
                                                  ? nat::RuleSource::kPrevious
                                                  : nat::RuleSource::kInline);
  const auto staged_rules = staged_rules_.encode();
  policy.insert(policy.end(), staged_rules.begin(), staged_rules.end());
  buffer_.resize(sizeof(ChunkHeader) + sizeof info_ + policy.size());
  std::memcpy(&buffer_[sizeof(ChunkHeader)], &info_, sizeof info_);
  std::memcpy(&buffer_[sizeof(ChunkHeader) + sizeof info_], policy.data(), policy.size());
  next_kind_ = ChunkKind::kRows;
  finish_chunk(ChunkKind::kStart, take_chunk_index(), buffer_);
  return buffer_;
}

std::uint64_t SnapshotScanner::take_chunk_index() {
  const std::lock_guard guard(mutex_);
  return chunk_index_++;
}

std::uint8_t* SnapshotScanner::prepare_buffer(std::vector<std::uint8_t>& buffer) const {
  buffer.resize(sizeof(ChunkHeader) + 2 * chunk_entry_count_ * kMaxEntryBytes);
  return &buffer[sizeof(ChunkHeader)];
}

Bytes SnapshotScanner::scan_rows_chunk(std::vector<std::uint8_t>& buffer) {
  std::unique_lock lock(mutex_);
  if (table_index_ == nat::kTableCount) return {};
  const log::RowAddress start = chunk_starts_.emplace_back(log::make_row_address(table_index_, slot_));
  lock.unlock();
  std::uint8_t* output = prepare_buffer(buffer);
  // Pre-images come first: their queues are bounded, and the scan can wait.
  if (write_pre_images(output)) write_slots(output);
  lock.lock();
  chunk_starts_.erase(std::ranges::find(chunk_starts_, start));
  capture_.set_scan_position(chunk_starts_.empty() ? log::make_row_address(table_index_, slot_)
                                                   : chunk_starts_.front());
  const std::uint64_t index = chunk_index_++;  // Under the same lock, so that the end chunk's is higher.
  lock.unlock();
  return finish_buffer(ChunkKind::kRows, index, buffer, output);
}

std::optional<Bytes> SnapshotScanner::write_last_pre_images() {
  std::unique_lock lock(mutex_);
  // Before the queues are read: they then have the pre-image of every row that the scan has skipped.
  const bool is_scanned = chunk_starts_.empty();
  lock.unlock();
  std::uint8_t* const payload = prepare_buffer(buffer_);
  std::uint8_t* output = payload;
  const bool is_drained = write_pre_images(output);
  if (!is_scanned && output == payload) return std::nullopt;
  if (is_scanned && is_drained) {
    next_kind_ = ChunkKind::kEnd;
  }
  return finish_buffer(ChunkKind::kRows, take_chunk_index(), buffer_, output);
}

bool SnapshotScanner::write_pre_images(std::uint8_t*& output) {
  const auto write_pre_image = [&](const log::PreImage& pre_image) {
    state_.visit_table(pre_image.address >> 32, [&]<class Table>(const Table&, std::uint32_t) {
      const auto row = load_unaligned<typename Table::RowType>(pre_image.row.data());
      if (info_.base_batch != 0 || !log::is_unused_row(row))
        output = write_entry(pre_image.address, row, output);
    });
  };
  if (is_draining_.exchange(true)) return true;
  const bool is_drained = capture_.drain_pre_images(chunk_entry_count_, write_pre_image);
  is_draining_ = false;
  if (capture_.has_overflowed())
    throw SnapshotError("the state changes faster than the snapshot is consumed");
  return is_drained;
}

// A range has at most as many slots as the chunk has room for entries, so it is always scanned to its end.
void SnapshotScanner::write_slots(std::uint8_t*& output) {
  std::size_t free_entry_count = chunk_entry_count_;
  for (std::size_t free_slot_count = kMaxScannedSlots;
       free_slot_count != 0 && free_entry_count >= std::max<std::size_t>(chunk_entry_count_ / 4, 1);) {
    const SlotRange range = claim_slots(std::min(free_entry_count, free_slot_count));
    state_.visit_table(range.table_index, [&](const auto& table, std::uint32_t /*end_slot*/) {
      free_entry_count -= scan_range(table, range, output);
    });
    if (range.ends_table) return;
    free_slot_count -= range.end_slot - range.first_slot;
  }
}

SnapshotScanner::SlotRange SnapshotScanner::claim_slots(std::size_t max_count) {
  const std::lock_guard guard(mutex_);
  SlotRange range{table_index_, slot_, slot_};
  if (table_index_ == nat::kTableCount) return range;
  state_.visit_table(table_index_, [&](const auto& /*table*/, std::uint32_t end_slot) {
    range.end_slot = std::clamp<std::size_t>(end_slot, slot_, slot_ + max_count);
    range.ends_table = range.end_slot >= end_slot;
  });
  slot_ = range.ends_table ? 0 : range.end_slot;
  if (range.ends_table) ++table_index_;
  // Without NAT64, its tables cost no chunks.
  if (table_index_ == nat::kPrefixTable && state_.bindings.hosts.get_slot_count() == 0)
    table_index_ = nat::kQuarantineDetailTable;
  if (table_index_ == nat::kQuarantineDetailTable && state_.pool.get_quarantine_detail_count() == 0)
    table_index_ = nat::kTableCount;
  return range;
}

std::size_t SnapshotScanner::scan_range(const nat::CounterTable& /*table*/, SlotRange range,
                                        std::uint8_t*& output) {
  const auto rows = state_.counters.get_copy(capture_index_);
  std::uint8_t* entry = output;
  std::size_t entry_count = 0;
  for (std::uint32_t slot = range.first_slot; slot < range.end_slot; ++slot) {
    if (rows[slot].packet_count == 0) continue;
    entry = write_entry(log::make_row_address(nat::kCounterTable, slot), rows[slot], entry);
    ++entry_count;
  }
  output = entry;
  return entry_count;
}

template <class Table>
std::size_t SnapshotScanner::scan_range(const Table& table, SlotRange range, std::uint8_t*& output) {
  const BatchIndex base = info_.base_batch;
  const BatchIndex cut = info_.position.batch;
  std::uint8_t* entry = output;
  std::size_t entry_count = 0;
  for (std::uint32_t slot = range.first_slot; slot < range.end_slot; ++slot) {
    prefetch_for_read(table.locate(std::min(slot + kPrefetchDistance, range.end_slot - 1)));
    if (table.get_batch(slot) <= base) continue;
    // The writer of a row that has changed since the cut has saved its pre-image.
    const auto [row, batch] = table.load(slot);
    if (batch > cut || (base == 0 && log::is_unused_row(row))) continue;
    entry = write_entry(table.get_address(slot), row, entry);
    ++entry_count;
  }
  output = entry;
  return entry_count;
}

}  // namespace ftnat::recovery
