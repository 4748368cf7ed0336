#include "audit/connection_feed.h"

#include "audit/exported_event.h"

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
  for (BatchRange range : list_due_ranges(batches)) {
    while (range.first <= range.last && round.connections.size() < max_count) {
      const std::optional<BatchIndex> last_batch = read_block(range, round);
      if (!last_batch) return;
      range.first = *last_batch + 1;
    }
  }
}

std::optional<BatchIndex> ConnectionFeed::read_block(const BatchRange& range, ExportBatches& round) {
  const std::optional<ConnectionFileName> name = store_.find_file(range.get_first());
  if (!name) return range.last;  // It has just been removed, and the next round has the rest.
  BatchRange batches{range.branch_id, range.first, name->batches.last};
  try {
    const ConnectionFileReader reader(store_.get_directory(), *name);
    if (std::exchange(file_name_, name->format()) != name->format() || range.get_first() < block_position_)
      block_offset_ = 0;
    std::optional<ConnectionBlockHeader> header;
    while ((header = reader.read_header(block_offset_)) && header->batches.last < range.first)
      block_offset_ += header->get_block_bytes();
    block_position_ = range.get_first();
    if (header) batches.last = header->batches.last;
    if (!header || !reader.read_block(block_offset_, *header, block_))
      throw std::runtime_error(name->format() + " is damaged");
  } catch (const std::runtime_error& error) {
    log_error("the export leaves connection records to the other nodes: {}", error.what());
    store_.report_unreadable_batches(batches);
    file_name_.clear();
    return batches.last;
  }
  const ClockError clock_error = block_.header.get_context().clock_error;
  if (!round.connections.empty() &&
      get_exported_error_ms(clock_error) != get_exported_error_ms(round.connection_clock_error))
    return std::nullopt;
  round.connection_clock_error = clock_error;
  batches.last = std::min(batches.last, range.last);
  for (const StoredConnection& record : block_.records) {
    const BatchIndex batch = block_.header.batches.first + record.batch_offset;
    if (batch >= batches.first && batch <= batches.last)
      round.connections.push_back(block_.get_event(record));
  }
  round.batches.add_range(to_cursor_range(batches));
  return batches.last;
}

}  // namespace ftnat::audit
