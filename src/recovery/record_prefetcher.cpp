#include "recovery/record_prefetcher.h"

namespace ftnat::recovery {
namespace {

// Each level reads the lines that the level before it has fetched for the whole group.
class GroupPrefetcher {
 public:
  GroupPrefetcher(const nat::NatState& state, const RecordGroup& group) : state_(state), group_(group) {}

  // The lines that the records name.
  void prefetch_named_lines() {
    group_.visit_records(group_.with_slot, [&](const LoggedRecord& record) {
      list_.add_write(state_.connections.locate(record.view.get_slot_part().slot));
    });
    group_.visit_records(group_.all & ~group_.ordered_by_row, [&](const LoggedRecord& record) {
      list_.add_write(state_.subscribers.locate(record.view.get_header().subscriber));
    });
    group_.visit_records(
        (group_.updates | group_.removals) & ~group_.with_slot, [&](const LoggedRecord& record) {
          list_.add_read(index_.locate(index_.compute_hash(record.view.get_key(state_.get_numbering()))));
        });
    group_.visit_records(group_.insertions, [&](const LoggedRecord& record) {
      const nat::Connection connection = record.view.get_inserted_keys(state_.get_numbering());
      for (const Side side : {Side::kInside, Side::kOutside}) {
        hashes_[hash_count_] = index_.compute_hash(connection.get_key(side));
        list_.add_write(index_.locate(hashes_[hash_count_++]));
      }
      state_.add_mapping_prefetches(connection, list_);
    });
    group_.visit_records(group_.pool_changes,
                         [&](const LoggedRecord& record) { add_pool_prefetches(record.view); });
    list_.issue();
  }

  void prefetch_links(bool is_executed) {
    for (const std::uint64_t hash : std::span(hashes_).first(hash_count_)) {
      if (const void* bucket = index_.locate_spill(hash)) list_.add_write(bucket);
    }
    group_.visit_records(is_executed ? group_.pool_changes : 0, [&](const LoggedRecord& record) {
      const nat::RowRecordHeader& header = record.view.get_header();
      if (!header.parts.has_reservations) return;
      state_.add_open_block_prefetches(header.subscriber, list_);
      state_.add_second_set_prefetches(header.subscriber, list_);
    });
    group_.visit_records(group_.insertions, [&](const LoggedRecord& record) {
      const nat::RowRecordHeader& header = record.view.get_header();
      const std::uint64_t bits = state_.subscribers.load(header.subscriber).row.first_set.bits;
      list_.add_write(state_.subscriber_details.locate(header.subscriber),
                      is_executed ? state_.may_need_details(header.subscriber)
                                  : ((bits & (bits - 1)) == 0) | (header.parts.rate_arrival_mask != 0));
    });
    group_.visit_records(group_.removals & group_.with_slot, [&](const LoggedRecord& record) {
      const nat::Connection connection = state_.connections.load(record.view.get_slot_part().slot).row;
      const std::uint32_t block = state_.add_link_prefetches(connection, list_);
      if (record.view.get_header().parts.has_blocks && block != nat::kNoIndex)
        state_.pool.quarantines.add_prefetches(block, list_);
    });
    list_.issue();
  }

 private:
  void add_pool_prefetches(nat::RowRecordView record) {
    const nat::RowRecordHeader& header = record.get_header();
    if (header.parts.has_reservations) list_.add_write(state_.subscriber_details.locate(header.subscriber));
    if (!header.parts.has_pool_access) return;
    const nat::PoolAccess access = record.get_pool_access();
    const nat::PortPool& pool = state_.pool;
    const std::uint32_t block = state_.get_policy().find_block({access.external_address, access.first_port});
    if (block == nat::kNoIndex) return;
    list_.add_write(pool.blocks.locate(block));
    pool.add_allocation_prefetches(block, list_);
  }

  const nat::NatState& state_;
  const RecordGroup& group_;
  const nat::FlowIndex& index_ = state_.flow_index;
  PrefetchList list_;
  std::array<std::uint64_t, 2 * nat::kPrefetchGroupSize> hashes_;  // Two for each insertion.
  std::size_t hash_count_ = 0;
};

}  // namespace

[[gnu::flatten]] void prefetch_records(const nat::NatState& state, const RecordGroup& group,
                                       bool is_executed) {
  GroupPrefetcher prefetcher(state, group);
  prefetcher.prefetch_named_lines();
  prefetcher.prefetch_links(is_executed);
}

}  // namespace ftnat::recovery
