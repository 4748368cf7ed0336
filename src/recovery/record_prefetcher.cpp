#include "recovery/record_prefetcher.h"

#include "base/errors.h"
#include "nat/state/state.h"

namespace ftnat::recovery {
namespace {

// The records of one kind, so that the loops over them have no unpredictable branch.
class RecordSelection {
 public:
  void add_record(const LoggedRecord& record, bool is_selected) {
    records_[count_] = &record;
    count_ += is_selected ? 1 : 0;
  }
  [[nodiscard]] std::span<const LoggedRecord* const> get_records() const { return {records_.data(), count_}; }

 private:
  std::uint32_t count_ = 0;
  std::array<const LoggedRecord*, nat::kPrefetchGroupSize> records_;
};

// Each level reads the lines that the level before it has fetched for the whole group.
class GroupPrefetcher {
 public:
  GroupPrefetcher(const nat::NatState& state, std::span<const LoggedRecord> records) : state_(state) {
    for (const LoggedRecord& record : records) {
      const nat::RowRecordHeader& header = record.view.get_header();
      const nat::ConnectionChange change = header.parts.connection_change;
      list_.add_write(state.subscribers.locate(header.subscriber), !record.view.is_ordered_by_row());
      if (header.has_slot) {
        list_.add_write(state.connections.locate(record.view.get_slot_part().slot));
      } else if (change != nat::ConnectionChange::kNone) [[unlikely]] {
        list_.add_read(index_.locate(index_.compute_hash(record.view.get_key(state.get_numbering()))));
      }
      insertions_.add_record(record, change == nat::ConnectionChange::kInsert);
      removals_.add_record(record, (change == nat::ConnectionChange::kRemove) & (header.has_slot != 0));
      pool_changes_.add_record(record, (header.parts.has_pool_access | header.parts.has_reservations |
                                        header.parts.has_blocks) != 0);
    }
  }

  // The lines that the records name.
  void prefetch_named_lines() {
    for (const LoggedRecord* record : insertions_.get_records()) {
      const nat::Connection connection = record->view.get_inserted_keys(state_.get_numbering());
      for (const Side side : {Side::kInside, Side::kOutside}) {
        hashes_[hash_count_] = index_.compute_hash(connection.get_key(side));
        list_.add_write(index_.locate(hashes_[hash_count_++]));
      }
      state_.add_mapping_prefetches(connection, list_);
    }
    for (const LoggedRecord* record : pool_changes_.get_records()) add_pool_prefetches(record->view);
    list_.issue();
  }

  void prefetch_links() {
    for (const std::uint64_t hash : std::span(hashes_).first(hash_count_)) {
      if (const void* bucket = index_.locate_spill(hash)) list_.add_write(bucket);
    }
    for (const LoggedRecord* record : pool_changes_.get_records()) {
      const nat::RowRecordHeader& header = record->view.get_header();
      if (!header.parts.has_reservations) continue;
      state_.add_open_block_prefetches(header.subscriber, list_);
      state_.add_second_set_prefetches(header.subscriber, list_);
    }
    for (const LoggedRecord* record : insertions_.get_records()) {
      const std::uint32_t subscriber = record->view.get_header().subscriber;
      list_.add_write(state_.subscriber_details.locate(subscriber), state_.may_need_details(subscriber));
    }
    for (const LoggedRecord* record : removals_.get_records()) {
      const nat::Connection connection = state_.connections.load(record->view.get_slot_part().slot).row;
      const std::uint32_t block = state_.add_link_prefetches(connection, list_);
      if (record->view.get_header().parts.has_blocks && block != nat::kNoIndex)
        state_.pool.quarantines.add_prefetches(block, list_);
    }
    list_.issue();
  }

 private:
  void add_pool_prefetches(nat::RowRecordView record) {
    const nat::RowRecordHeader& header = record.get_header();
    if (header.parts.has_reservations) list_.add_write(state_.subscriber_details.locate(header.subscriber));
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
  RecordSelection removals_;
  RecordSelection pool_changes_;
  std::array<std::uint64_t, 2 * nat::kPrefetchGroupSize> hashes_;  // Two for each insertion.
  std::size_t hash_count_ = 0;
};

}  // namespace

[[gnu::flatten]] void prefetch_records(const nat::NatState& state, std::span<const LoggedRecord> records) {
  FTNAT_ASSERT(records.size() <= nat::kPrefetchGroupSize);
  GroupPrefetcher prefetcher(state, records);
  prefetcher.prefetch_named_lines();
  prefetcher.prefetch_links();
}

}  // namespace ftnat::recovery
