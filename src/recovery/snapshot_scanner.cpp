#include "recovery/snapshot_scanner.h"

#include "base/errors.h"

namespace ftnat::recovery {
namespace {

constexpr std::size_t kMaxEntryBytes = 1 + sizeof(std::uint32_t) + log::kMaxRowBytes;
constexpr std::uint32_t kMaxScannedSlots = 1U << 16;  // For one chunk.
constexpr std::uint32_t kPrefetchDistance = 48;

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

Bytes SnapshotScanner::scan_chunk() {
  if (is_finished_) return {};
  const ChunkKind kind = next_kind_;
  size_bytes_ = sizeof(ChunkHeader);
  if (kind == ChunkKind::kStart) write_start();
  if (kind == ChunkKind::kRows) write_rows();
  is_finished_ = kind == ChunkKind::kEnd;
  const MutableBytes chunk(buffer_.data(), size_bytes_);
  finish_chunk(kind, chunk_index_++, chunk);
  return chunk;
}

void SnapshotScanner::write_start() {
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
  size_bytes_ += sizeof info_ + policy.size();
  buffer_.resize(std::max(size_bytes_, sizeof(ChunkHeader) + 2 * chunk_entry_count_ * kMaxEntryBytes));
  std::memcpy(&buffer_[sizeof(ChunkHeader)], &info_, sizeof info_);
  std::memcpy(&buffer_[sizeof(ChunkHeader) + sizeof info_], policy.data(), policy.size());
  next_kind_ = ChunkKind::kRows;
}

template <class Row>
void SnapshotScanner::write_entry(log::RowAddress address, const Row& row) {
  if (info_.base_batch == 0 && log::is_unused_row(row)) return;
  const auto slot = static_cast<std::uint32_t>(address);
  std::uint8_t* entry = &buffer_[size_bytes_];
  entry[0] = address >> 32;
  std::memcpy(entry + 1, &slot, sizeof slot);
  std::memcpy(entry + 1 + sizeof slot, &row, sizeof row);
  size_bytes_ += 1 + sizeof slot + sizeof row;
}

// Pre-images come first: their queues are bounded, and the scan can wait.
void SnapshotScanner::write_rows() {
  const bool is_drained =
      capture_.drain_pre_images(chunk_entry_count_, [this](const log::PreImage& pre_image) {
        state_.visit_table(pre_image.address >> 32, [&]<class Table>(const Table&, std::uint32_t) {
          write_entry(pre_image.address, load_unaligned<typename Table::RowType>(pre_image.row.data()));
        });
      });
  if (capture_.has_overflowed())
    throw SnapshotError("the state changes faster than the snapshot is consumed");
  if (!is_drained) return;
  if (table_index_ == nat::kTableCount) {
    next_kind_ = ChunkKind::kEnd;
    return;
  }
  state_.visit_table(table_index_, [this](const auto& table, std::uint32_t end_slot) {
    scan_table(table, end_slot);
    if (slot_ < end_slot) return;
    slot_ = 0;
    ++table_index_;
  });
  // Without NAT64, its tables cost no chunks.
  if (table_index_ == nat::kPrefixTable && state_.bindings.hosts.get_slot_count() == 0)
    table_index_ = nat::kQuarantineDetailTable;
  if (table_index_ == nat::kQuarantineDetailTable && state_.pool.get_quarantine_detail_count() == 0)
    table_index_ = nat::kTableCount;
  capture_.set_scan_position(log::make_row_address(table_index_, slot_));
}

void SnapshotScanner::scan_table(const nat::CounterTable& /*table*/, std::uint32_t end_slot) {
  const auto rows = state_.counters.get_copy(capture_index_);
  const std::uint32_t chunk_end_slot = std::min(end_slot, slot_ + kMaxScannedSlots);
  for (std::size_t entry_count = 0; slot_ < chunk_end_slot && entry_count < chunk_entry_count_; ++slot_) {
    if (rows[slot_].packet_count == 0) continue;
    write_entry(log::make_row_address(nat::kCounterTable, slot_), rows[slot_]);
    ++entry_count;
  }
}

template <class Table>
void SnapshotScanner::scan_table(const Table& table, std::uint32_t end_slot) {
  const std::uint32_t chunk_end_slot = std::min(end_slot, slot_ + kMaxScannedSlots);
  const BatchIndex base = info_.base_batch;
  const BatchIndex cut = info_.position.batch;
  std::uint32_t slot = slot_;
  for (std::size_t entry_count = 0; slot < chunk_end_slot && entry_count < chunk_entry_count_; ++slot) {
    prefetch_for_read(table.locate(std::min(slot + kPrefetchDistance, end_slot - 1)));
    if (table.get_batch(slot) <= base) continue;
    // The writer of a row that has changed since the cut has saved its pre-image.
    const auto [row, batch] = table.load(slot);
    if (batch > cut || (base == 0 && log::is_unused_row(row))) continue;
    write_entry(table.get_address(slot), row);
    ++entry_count;
  }
  slot_ = slot;
}

}  // namespace ftnat::recovery
