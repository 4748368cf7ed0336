// The three common transactions, without a Transaction's generality, and logged several at a time:
//
// - an update: a packet changes only the row of its live connection (connection_update.h);
// - an opening: an outbound packet gets its endpoint's mapping, or a reserved port of an allocated block;
// - an expiry of a connection with a dynamic mapping.
//
// An add function takes the locks, plans, and encodes the record. commit_records() appends all records to the
// stream at once, which gives them their batch, writes the rows and releases the locks. The records and the
// rows are those of Transactions that run in the same order, and all rules are theirs (admission.h,
// port_rules.h). Nothing is refused here: an input that is not the common case is left to the Executor.
//
// While it holds a lock it only tries others, and commits if one is taken. So it cannot deadlock, and an
// input sees the result of every earlier one that has its row or its subscriber.
#pragma once

#include "nat/translate/prefetch.h"
#include "nat/translate/route_request.h"

namespace ftnat::nat {

class RecordGroup {
 public:
  explicit RecordGroup(Executor& executor)
      : executor_(executor), state_(executor.get_state()), stream_(executor.get_stream()) {}

  // These two return false, and plan nothing, if the input needs the Executor. commit_records() precedes any
  // use of that.
  // Plans what decide_route() would do. Its route then has only `leg`, and needs the batch of the record.
  // request.input.is_hint agrees with the flags. A host ID in an opening is pinned until commit_records().
  bool add_request(const RouteRequest& request, const PreparedInput& prepared, GroupTimeMs now_ms,
                   Route::Leg& leg) {
    if (request.has_flag(~(RouteRequest::kMayCreate | RouteRequest::kIsHint))) return false;
    if (prepared.slot != kNoSlot) return add_update(request.input, prepared.slot, now_ms, leg);
    return request.flags == RouteRequest::kMayCreate && prepared.subscriber != kNoIndex &&
           add_opening(request.input, prepared, now_ms, leg);
  }
  // Route::host of the last added request whose leg has a host ID.
  [[nodiscard]] Ipv6Address get_last_host() const { return last_host_; }
  // Removes the connection of `subscriber` in `slot`, if its deadline is not after time_ms and its last
  // change not after reclaimable_batch.
  bool add_expiry(std::uint32_t slot, std::uint32_t subscriber, GroupTimeMs time_ms,
                  BatchIndex reclaimable_batch);
  void commit_records() {
    if (size_bytes_ != 0) append_and_apply();
  }

 private:
  // More would save little, and keep other workers from the locks for longer.
  static constexpr std::size_t kMaxRecordCount = 16;

  struct Update {
    Connection before;
    Connection after;
    std::uint32_t slot;
  };
  struct Opening : PlainInsertion {
    SubscriberRow subscriber;
    std::uint32_t rule;
    bool needs_reservation;
    bool changes_details;
    SubscriberDetailRow details;
  };
  struct Expiry : PlainRemoval {
    SubscriberRow subscriber;
  };

  bool add_update(const packet::FlowInput& input, std::uint32_t slot, GroupTimeMs now_ms, Route::Leg& leg);
  bool add_opening(const packet::FlowInput& input, const PreparedInput& prepared, GroupTimeMs now_ms,
                   Route::Leg& leg);
  // These three need the subscriber's lock, and the last one the row's too.
  bool plan_opening(const packet::FlowInput& input, const PreparedInput& prepared, GroupTimeMs now_ms,
                    Opening& opening);
  bool plan_binding(const PreparedInput& prepared, const ClassPolicy& subscriber_class, GroupTimeMs now_ms,
                    Opening& opening);
  bool plan_expiry(std::uint32_t subscriber, GroupTimeMs time_ms, BatchIndex reclaimable_batch,
                   Expiry& expiry);
  SubscriberDetailRow& edit_details(Opening& opening) const;
  void lock_subscriber(std::uint32_t subscriber);
  [[nodiscard]] bool has_space() const { return stream_.has_space(size_bytes_ + kMaxStateRecordBytes); }
  // The record is at the end of records_.
  void add_record(std::size_t size_bytes);
  void append_and_apply();

  Executor& executor_;
  NatState& state_;
  log::Stream& stream_;
  std::size_t size_bytes_ = 0;  // Of records_.
  std::size_t record_count_ = 0;
  std::size_t update_count_ = 0;
  std::size_t opening_count_ = 0;
  std::size_t expiry_count_ = 0;
  BatchIndex dependency_ = 0;
  Ipv6Address last_host_;
  std::array<Update, kMaxRecordCount> updates_;
  std::array<Opening, kMaxRecordCount> openings_;
  std::array<Expiry, kMaxRecordCount> expiries_;
  std::array<std::uint8_t, kMaxRecordCount * kMaxStateRecordBytes> records_;
};

}  // namespace ftnat::nat
