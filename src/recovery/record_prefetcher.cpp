#include "recovery/record_prefetcher.h"

#include "base/errors.h"
#include "nat/state/state.h"

namespace ftnat::recovery {
namespace {

// The records of one kind, so that the loops over them have no unpredictable branch.
class RecordSelection {
 public:
  void add_record(LoggedRecord& record, bool is_selected) {
    records_[count_] = &record;
    count_ += is_selected ? 1 : 0;
  }
  [[nodiscard]] std::span<LoggedRecord* const> get_records() const { return {records_.data(), count_}; }

 private:
  std::uint32_t count_ = 0;
  std::array<LoggedRecord*, nat::kPrefetchGroupSize> records_;
};

// Each level reads the lines that the level before it has fetched for the whole group.
class GroupPrefetcher {
 public:
  GroupPrefetcher(const nat::NatState& state, std::span<LoggedRecord> records) : state_(state) {
    for (LoggedRecord& record : records) {
      const nat::RowRecordHeader& header = record.view.get_header();
      const nat::ConnectionChange change = header.parts.connection_change;
      list_.add_write(state.subscribers.locate(header.subscriber));
      insertions_.add_record(record, change == nat::ConnectionChange::kInsert);
      lookups_.add_record(
          record, (change == nat::ConnectionChange::kUpdate) | (change == nat::ConnectionChange::kRemove));
      removals_.add_record(record, change == nat::ConnectionChange::kRemove);
      pool_changes_.add_record(record, (header.parts.has_pool_access | header.parts.has_reservations |
                                        header.parts.has_blocks) != 0);
    }
  }

  void prefetch_buckets(std::size_t writer) {
    std::uint64_t* hash = hashes_.data();
    for (const LoggedRecord* record : lookups_.get_records()) {
      *hash = index_.compute_hash(record->view.get_key(state_.numbering));
      list_.add_read(index_.locate(*hash++));
    }
    std::size_t insertion_count = 0;
    for (const LoggedRecord* record : insertions_.get_records()) {
      const nat::Connection connection = record->view.get_inserted_keys(state_.numbering);
      for (const Side side : {Side::kInside, Side::kOutside}) {
        *hash = index_.compute_hash(connection.get_key(side));
        list_.add_write(index_.locate(*hash++));
      }
      state_.add_mapping_prefetches(connection, list_);
      list_.add_write(state_.reservations.locate(connection.subscriber));
      state_.add_new_slot_prefetches(writer, insertion_count++, list_);
    }
    hash_count_ = hash - hashes_.data();
    for (const LoggedRecord* record : pool_changes_.get_records()) add_pool_prefetches(record->view);
    list_.issue();
  }

  void prefetch_rows() {
    for (const std::uint64_t hash :
         std::span(hashes_).first(hash_count_).subspan(lookups_.get_records().size())) {
      if (const void* bucket = index_.locate_spill(hash)) list_.add_write(bucket);
    }
    const std::uint64_t* hash = hashes_.data();
    for (LoggedRecord* record : lookups_.get_records()) {
      record->predicted_slot = index_.find(*hash++, [](std::uint32_t /*slot*/) { return true; });
      list_.add_write(state_.connections.locate(record->predicted_slot));
      const nat::RowRecordParts parts = record->view.get_header().parts;
      list_.add_write(state_.expiries.locate(record->predicted_slot), parts.may_change_timeout_class());
    }
    for (const LoggedRecord* record : pool_changes_.get_records()) {
      const nat::RowRecordHeader& header = record->view.get_header();
      if (header.parts.has_reservations) state_.add_open_block_prefetches(header.subscriber, list_);
    }
    list_.issue();
  }

  void prefetch_links() {
    for (const LoggedRecord* record : removals_.get_records()) {
      const nat::Connection connection = state_.connections.load(record->predicted_slot).row;
      list_.add_write(index_.locate(index_.compute_hash(connection.get_key(Side::kOutside))));
      const std::uint32_t block = state_.add_mapping_prefetches(connection, list_);
      if (record->view.get_header().parts.has_blocks && block != nat::kNoIndex)
        state_.pool.quarantines.add_prefetches(block, list_);
    }
    list_.issue();
  }

 private:
  void add_pool_prefetches(nat::RowRecordView record) {
    const nat::RowRecordHeader& header = record.get_header();
    if (header.parts.has_reservations) list_.add_write(state_.reservations.locate(header.subscriber));
    if (!header.parts.has_pool_access) return;
    const nat::PoolAccess access = record.get_pool_access();
    const nat::PortPool& pool = state_.pool;
    const std::uint32_t block =
        pool.find_block(state_.get_policy(), {access.external_address, access.first_port});
    if (block == nat::kNoIndex) return;
    list_.add_write(pool.blocks.locate(block));
    pool.add_allocation_prefetches(block, list_);
  }

  const nat::NatState& state_;
  const nat::FlowIndex& index_ = state_.flow_index;
  PrefetchList list_;
  RecordSelection insertions_;
  RecordSelection lookups_;  // Updates and removals.
  RecordSelection removals_;
  RecordSelection pool_changes_;
  std::array<std::uint64_t, 2 * nat::kPrefetchGroupSize>
      hashes_;  // Of lookups_, then two for each insertion.
  std::size_t hash_count_ = 0;
};

}  // namespace

[[gnu::flatten]] void prefetch_records(const nat::NatState& state, std::span<LoggedRecord> records,
                                       std::size_t writer) {
  FTNAT_ASSERT(records.size() <= nat::kPrefetchGroupSize);
  GroupPrefetcher prefetcher(state, records);
  prefetcher.prefetch_buckets(writer);
  prefetcher.prefetch_rows();
  prefetcher.prefetch_links();
}

}  // namespace ftnat::recovery
