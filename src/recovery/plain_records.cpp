#include "recovery/plain_records.h"

#include "nat/state/row_links.h"
#include "nat/state/row_record_parts.h"

namespace ftnat::recovery {
namespace {

// Each store function changes nothing if it returns false.
class PlainRecordStore {
 public:
  PlainRecordStore(nat::NatState& state, std::size_t writer) : state_(state), writer_(writer) {}

  [[gnu::always_inline]] bool store_row_update(const LoggedRecord& logged) const {
    const nat::SlotPart part = logged.view.get_slot_part();
    const nat::Connection before = state_.connections.load(part.slot).row;
    nat::Connection after = before;
    if (!logged.view.is_plain() || !logged.view.follows_row(before) || part.flags != before.flags ||
        !read_words(logged.view, after))
      return false;
    nat::apply_connection_update(state_, part.slot, before, after, logged.batch, writer_,
                                 /*is_replayed=*/true);
    return true;
  }

  [[gnu::always_inline]] bool store_subscriber_update(const LoggedRecord& logged) const {
    const nat::SlotPart part = logged.view.get_slot_part();
    const nat::Connection before = state_.connections.load(part.slot).row;
    nat::Connection after = before;
    after.flags = part.flags;
    if (!logged.view.is_plain() || !logged.view.follows_row(before) || !read_words(logged.view, after) ||
        !nat::is_same_flow(before, after) || after.filtering != before.filtering)
      return false;
    return change_subscriber(logged, [&](nat::SubscriberRow& /*subscriber*/) {
      nat::apply_connection_update(state_, part.slot, before, after, logged.batch, writer_,
                                   /*is_replayed=*/true);
      return true;
    });
  }

  [[gnu::always_inline]] bool store_insertion(const LoggedRecord& logged,
                                              BatchIndex last_complete_batch) const {
    const nat::SlotPart part = logged.view.get_slot_part();
    nat::Connection connection = logged.view.get_inserted_keys(state_.get_numbering());
    if (!logged.view.is_plain() || !is_slot_reusable(logged, last_complete_batch) ||
        state_.connections.load(part.slot).row.protocol != packet::Protocol::kNone ||
        !read_words(logged.view, connection) || connection.has_flag(nat::Connection::kWaitsForDisk))
      return false;
    return change_subscriber(logged, [&](nat::SubscriberRow& subscriber) {
      if ((logged.view.get_header().parts.takes_reserved_port &&
           !nat::take_port_from_first_set(state_, connection, subscriber.first_set)) ||
          !nat::can_insert_connection(state_, connection))
        return false;
      nat::apply_connection_insertion(state_, part.slot, connection, logged.batch, writer_,
                                      /*is_replayed=*/true);
      return true;
    });
  }

  [[gnu::always_inline]] bool store_removal(const LoggedRecord& logged) const {
    const nat::SlotPart part = logged.view.get_slot_part();
    const nat::Connection connection = state_.connections.load(part.slot).row;
    if (!logged.view.is_plain() || !logged.view.follows_row(connection) || part.flags != connection.flags ||
        logged.view.get_header().get_word_mask() != 0)
      return false;
    return change_subscriber(logged, [&](nat::SubscriberRow& /*subscriber*/) {
      nat::apply_connection_removal(state_, part.slot, connection, logged.batch, writer_,
                                    /*is_replayed=*/true);
      return true;
    });
  }

 private:
  // Returns false if the record is too short, or the new row is invalid.
  [[gnu::always_inline]] static bool read_words(nat::RowRecordView record, nat::Connection& row) {
    const unsigned old_sequence = row.sequence;
    const nat::RowRecordHeader& header = record.get_header();
    const unsigned mask = header.get_word_mask();
    const std::size_t offset = header.get_key_end_offset();
    if (offset + nat::count_word_bytes(mask) > record.get_bytes().size()) return false;
    nat::read_connection_words(record.get_bytes().data() + offset, mask, row);
    return nat::is_supported_row(row) && row.sequence == old_sequence;
  }

  // If the record is its subscriber's next, calls change(row) under the lock, and stores the row unless that
  // returns false.
  template <class Change>
  [[gnu::always_inline]] bool change_subscriber(const LoggedRecord& logged, Change change) const {
    const nat::RowRecordHeader& header = logged.view.get_header();
    const std::uint32_t subscriber = header.subscriber;
    nat::SubscriberRow row = state_.subscribers.load(subscriber).row;
    if (row.sequence++ != header.subscriber_sequence) return false;
    const std::lock_guard guard(state_.subscribers.get_derived(subscriber).lock);
    if (!change(row)) return false;
    state_.subscribers.store(subscriber, row, logged.batch, writer_);
    return true;
  }

  nat::NatState& state_;
  const std::size_t writer_;
};

}  // namespace

bool is_slot_reusable(const LoggedRecord& logged, BatchIndex last_complete_batch) {
  return logged.batch <= last_complete_batch + logged.view.get_slot_part().order;
}

[[gnu::flatten]] RecordSet store_plain_records(nat::NatState& state, const RecordGroup& group,
                                               BatchIndex last_complete_batch, std::size_t writer) {
  const PlainRecordStore store(state, writer);
  const RecordSet candidates = group.independent & group.with_slot & ~group.pool_changes;
  const RecordSet subscriber_candidates = candidates & ~group.ordered_by_row;
  RecordSet stored =
      group.select_records(candidates & group.updates & group.ordered_by_row,
                           [&](const LoggedRecord& record) { return store.store_row_update(record); });
  stored |= group.select_records(subscriber_candidates & group.updates, [&](const LoggedRecord& record) {
    return store.store_subscriber_update(record);
  });
  stored |= group.select_records(subscriber_candidates & group.insertions, [&](const LoggedRecord& record) {
    return store.store_insertion(record, last_complete_batch);
  });
  return stored |
         group.select_records(subscriber_candidates & group.removals,
                              [&](const LoggedRecord& record) { return store.store_removal(record); });
}

}  // namespace ftnat::recovery
