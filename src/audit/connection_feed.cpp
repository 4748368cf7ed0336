#include "audit/connection_feed.h"

namespace ftnat::audit {
namespace {

// A branch ID is log::kMinBranchId plus a time that has fewer than 46 bits.
BatchRange to_cursor_range(BatchRange range) {
  constexpr std::uint64_t kIdCount = std::uint64_t{1} << 46;
  static_assert(3 * kIdCount <= log::kMinBranchId);
  const std::uint64_t id = range.branch_id.get_value();
  range.branch_id = Epoch{(id >= kMinUnconfirmedBranchId ? 1 : 2) * kIdCount + id % kIdCount};
  return range;
}

}  // namespace

std::vector<BatchRange> ConnectionFeed::list_due_ranges(const BatchSet& batches) const {
  std::vector<BatchRange> ranges;
  if (batches.is_empty()) return ranges;
  for (const BatchRange& range : batches.select_from(cursor_.get_progress().first).list_ranges()) {
    for (const BatchRange& due : cursor_.select_unsent(BatchSet(to_cursor_range(range))).list_ranges())
      ranges.push_back({range.branch_id, due.first, due.last});
  }
  return ranges;
}

void ConnectionFeed::add_due_batches(bool is_primary, std::size_t max_count, ExportBatches& round) {
  for (const ConnectionStore::RemovedFile& removed : store_.list_removed_files(removed_file_count_)) {
    if (is_primary && !list_due_ranges(BatchSet(removed.batches)).empty())
      dropped_count_ += removed.record_count;
  }
  BatchSet batches = store_.list_written_batches();
  if (!is_primary) batches = batches - primary_batches_.get().value_or(batches);
  retried_read_.run([&] {
    for (BatchRange range : list_due_ranges(batches)) {
      while (range.first <= range.last && round.connections.size() < max_count) {
        const BatchIndex last = read_block(range, round);
        round.batches.add_range(to_cursor_range({range.branch_id, range.first, last}));
        range.first = last + 1;
      }
    }
  });
}

BatchIndex ConnectionFeed::read_block(const BatchRange& range, ExportBatches& round) {
  const std::optional<ConnectionFileName> name = store_.find_file(range.get_first());
  if (!name) throw std::runtime_error("a file has been removed");
  const ConnectionFileReader reader(store_.get_directory(), *name);
  if (std::exchange(file_position_, name->batches.get_first()) != name->batches.get_first() ||
      range.get_first() < block_position_)
    block_offset_ = 0;
  std::optional<ConnectionBlockHeader> header;
  while ((header = reader.read_header(block_offset_)) && header->batches.last < range.first)
    block_offset_ += header->get_block_bytes();
  block_position_ = range.get_first();
  const BatchIndex last = std::min(range.last, header ? header->batches.last : name->batches.last);
  if (!header || !reader.read_block(block_offset_, *header, block_)) {
    log_error("the export skips damaged connection records in {}", name->format());
    dropped_count_ += header ? header->record_count : 1;
    return last;
  }
  for (const StoredConnection& record : block_.records) {
    const BatchIndex batch = header->batches.first + record.batch_offset;
    if (batch >= range.first && batch <= last) round.connections.push_back(block_.get_event(record));
  }
  return last;
}

}  // namespace ftnat::audit
