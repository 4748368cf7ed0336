// The connection records that one collector still needs, from this node's files.
//
// They share the collector's connection and its ExportCursor with the other events. In the cursor their
// batches have branch IDs of their own, below every real one, so the two kinds are settled independently.
//
// The primary sends what its files have. A replica sends only what the primary lacks, as after its restart,
// cannot read, or cannot write because its disk hangs.
#pragma once

#include "audit/connection_store.h"
#include "audit/event_buffer.h"
#include "audit/export_cursor.h"

namespace ftnat::audit {

// For the collector's thread.
class ConnectionFeed {
 public:
  // primary_batches is what the primary has or will have, if that is known.
  ConnectionFeed(ConnectionStore& store, const SharedValue<std::optional<BatchSet>>& primary_batches,
                 const ExportCursor& cursor, std::atomic<std::uint64_t>& dropped_count)
      : store_(store), primary_batches_(primary_batches), cursor_(cursor), dropped_count_(dropped_count) {}

  // Adds the oldest due batches to `round`, up to the block that reaches max_count records, or until the
  // exported clock error changes. It may wait for the disk.
  void add_due_batches(bool is_primary, std::size_t max_count, ExportBatches& round);

 private:
  // Those of `batches` that the collector has not got, with their real branch IDs.
  [[nodiscard]] std::vector<BatchRange> list_due_ranges(const BatchSet& batches) const;
  // Adds the first batches of `range` unless they are unreadable, and returns the last of them. Returns
  // nothing if `round` has records with another exported clock error.
  std::optional<BatchIndex> read_block(const BatchRange& range, ExportBatches& round);

  ConnectionStore& store_;
  const SharedValue<std::optional<BatchSet>>& primary_batches_;
  const ExportCursor& cursor_;
  std::atomic<std::uint64_t>& dropped_count_;
  std::uint64_t removed_file_count_ = 0;
  // The block that was read last, to save a search from the start of its file.
  std::string file_name_;  // Two files may have the same first batch.
  LogPosition block_position_;
  std::uint64_t block_offset_ = 0;
  ConnectionBlock block_;
};

}  // namespace ftnat::audit
