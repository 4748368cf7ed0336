#include "nat/translate/executor.h"

#include "nat/pool/block_reclaimer.h"
#include "nat/translate/admission.h"
#include "nat/translate/connection_update.h"
#include "nat/translate/hairpin.h"

namespace ftnat::nat {
namespace {

constexpr GroupTimeMs kSubscriberNoticeIntervalMs = 60'000;
constexpr GroupTimeMs kSharedNoticeIntervalMs = 1000;

Decision get_passing_decision(const Connection& connection, Side side, BatchIndex required_batch) {
  return {packet::DropReason::kNone, connection.get_local_endpoint(get_opposite(side)), connection.subscriber,
          required_batch};
}

// A hairpin to its sender's own external endpoint has one row for both legs, which a dry run has not stored.
// Returns whether `key` is the inbound one of the last planned leg.
[[gnu::noinline]] bool add_returning_leg(std::vector<PlannedLeg>& legs, const packet::FlowKey& key) {
  if (legs.empty() || legs.back().connection.get_key(Side::kOutside) != key) return false;
  legs.push_back(
      {.subscriber = legs.back().subscriber, .connection = legs.back().connection, .is_open = true});
  return true;
}

}  // namespace

Decision Executor::find(const packet::FlowKey& key, GroupTimeMs now) const {
  const auto [slot, version] = state_.find_connection(key);
  if (slot == kNoSlot || !version.row.is_live(now) || version.row.has_flag(Connection::kWaitsForDisk))
    return {.drop_reason = packet::DropReason::kUnsolicited};
  return get_passing_decision(version.row, key.side,
                              get_later_batch(version.batch, get_policy().get_batch()));
}

Decision Executor::inspect_segment(const packet::FlowInput& input, GroupTimeMs now) const {
  Decision decision = find(input.key, now);
  if (decision.drop_reason == packet::DropReason::kNone) {
    Connection copy = state_.find_connection(input.key).version.row;
    decision.drop_reason = copy.advance(input, now, get_policy().get_timeouts(copy));
  } else if (input.key.side == Side::kInside) {
    decision.drop_reason = packet::DropReason::kTcpNoState;
  }
  return decision;
}

Decision Executor::process(const packet::FlowInput& input, GroupTimeMs now, bool may_create,
                           std::uint32_t predicted_slot, std::optional<Endpoint> hairpin_peer) {
  const Policy& policy = get_policy();
  auto [slot, version] = state_.find_connection(input.key, predicted_slot);
  StateRecord record{
      .subscriber = version.row.subscriber, .input = input, .predicted_slot = slot, .time_ms = now};
  if (slot == kNoSlot) {
    if (planned_legs_ != nullptr && add_returning_leg(*planned_legs_, input.key))
      return get_passing_decision(planned_legs_->back().connection, input.key.side, 0);
    const bool is_planned_host = planned_host_.subscriber != kNoIndex && input.key.side == Side::kInside;
    const Decision located = is_planned_host ? Decision{.subscriber = planned_host_.subscriber}
                                             : locate_subscriber(state_, input.key);
    if (located.drop_reason != packet::DropReason::kNone) return located;
    if (!may_create && is_outbound_opening(input)) return {.drop_reason = packet::DropReason::kOverload};
    record.subscriber = located.subscriber;
    return process_locked(record, may_create, hairpin_peer);
  }
  if (planned_legs_ != nullptr) return plan_leg(record, hairpin_peer);
  if (!input.is_hint && version.row.is_steady(input, now, policy.get_timeouts(version.row))) {
    if (version.row.needs_shorter_deadline(input, now, policy.get_timeouts(version.row))) {
      record.input.is_hint = true;
      execute(record);
    }
    return get_passing_decision(version.row, input.key.side,
                                get_later_batch(version.batch, policy.get_batch()));
  }
  Decision decision;
  const auto log_record = [&](Bytes bytes, BatchIndex dependency, const Connection& connection) {
    decision = get_passing_decision(connection, input.key.side, stream_.append(bytes, dependency));
    return decision.required_batch;
  };
  if (stream_.has_space(kMaxStateRecordBytes) && try_update_connection(state_, writer_, record, log_record))
    return decision;
  return process_locked(record, may_create, hairpin_peer);
}

Decision locate_subscriber(const NatState& state, const packet::FlowKey& key) {
  const Policy& policy = state.get_policy();
  Ipv4Address inside_address = key.local_address;
  if (key.side == Side::kOutside) {
    // RFC 6598 section 4.
    if (policy.is_inside(key.remote_address))
      return {.drop_reason = packet::DropReason::kInsideSourceFromOutside};
    const Endpoint external{key.local_address, key.local_port};
    const auto mapping = policy.find_static_mapping(Side::kOutside, key.protocol, external);
    if (!mapping) {
      if (!policy.is_external(external.address))
        return {.drop_reason = packet::DropReason::kInvalidDestination};
      const ClassMap& classes = policy.get_class_map();
      const std::uint32_t block =
          classes.has_permissions() || classes.has_pcp() ? policy.find_block(external) : kNoIndex;
      const std::uint32_t owner = block == kNoIndex ? kNoIndex : state.pool.get_owner(block);
      if (owner == kNoIndex || !state.find_class(owner).may_have_permissions())
        return {.drop_reason = packet::DropReason::kUnsolicited, .subscriber = kNoIndex};
      return {.subscriber = owner};
    }
    inside_address = mapping->inside.address;
  }
  const auto subscriber = state.find_subscriber(inside_address);
  if (!subscriber) return {.drop_reason = packet::DropReason::kSourceNotInside};
  return {.subscriber = *subscriber};
}

Decision Executor::process_locked(StateRecord& record, bool may_create,
                                  std::optional<Endpoint> hairpin_peer) {
  if (planned_legs_ != nullptr) return plan_leg(record, hairpin_peer);
  Decision decision;
  bool needs_reservation = false;
  // No mapping is refused while a reservation can give way.
  std::uint32_t full_address = kNoIndex;
  for (bool may_retry = true;;
       may_retry = reclaim_blocks(*this, full_address, record.time_ms, record.subscriber)) {
    if (!stream_.has_space(kMaxStateRecordBytes)) return {.drop_reason = packet::DropReason::kLogFull};
    std::unique_lock hairpin_guard(state_.hairpin_lock, std::defer_lock);
    if (needs_hairpin_rules(get_policy(), record.input.key.remote_address)) hairpin_guard.lock();
    Transaction transaction(state_, writer_, record, durable_batch_, stream_.get_open_batch());
    const bool is_change =
        transaction.plan(may_create ? CreationMode::kAllowed : CreationMode::kRefused, hairpin_peer);
    full_address = transaction.get_ports().get_full_address();
    if (full_address != kNoIndex && may_retry &&
        may_reclaim_blocks(state_, full_address, record.time_ms, record.subscriber))
      continue;
    decision = decide(transaction, record, is_change);
    needs_reservation = transaction.is_insertion() && transaction.get_ports().needs_reservation();
    break;
  }
  if (record.has_pool_access) {
    const std::uint32_t address_index = *get_policy().find_address_index(record.pool.external_address);
    // A loop, since an earlier release may have lost its block to another worker.
    while (state_.pool.count_blocks_to_spare_limit(address_index) <
               state_.pool.count_inherited_blocks(get_policy(), address_index, record.time_ms) &&
           release_spare_block(*this, address_index, record.time_ms)) {
    }
  }
  if (needs_reservation) reserve_ports(record.subscriber, record.time_ms);
  return decision;
}

[[gnu::noinline]] Decision Executor::plan_leg(StateRecord& record, std::optional<Endpoint> hairpin_peer) {
  const Side side = record.input.key.side;
  PlannedLeg& leg = planned_legs_->emplace_back(
      PlannedLeg{record.subscriber, state_.find_connection(record.input.key).version.row});
  leg.is_open = leg.connection.is_live(record.time_ms);
  if (leg.is_open) return get_passing_decision(leg.connection, side, 0);
  Transaction transaction(state_, writer_, record, durable_batch_);
  if (planned_host_.subscriber != kNoIndex && side == Side::kInside) {
    leg.is_new_subscriber = planned_host_.new_subscriber_class != nullptr;
    transaction.assume_class(leg.is_new_subscriber ? *planned_host_.new_subscriber_class
                                                   : state_.find_class(record.subscriber));
  }
  transaction.plan(CreationMode::kDryRun, hairpin_peer);
  const PortTransaction& ports = transaction.get_ports();
  leg.connection = transaction.get_connection();
  leg.rule = transaction.get_rule();
  leg.full_address = ports.get_full_address();
  leg.reclaims_block = leg.full_address != kNoIndex &&
                       may_reclaim_blocks(state_, leg.full_address, record.time_ms, record.subscriber);
  leg.drop_reason = leg.reclaims_block ? packet::DropReason::kNone : transaction.get_drop_reason();
  leg.has_new_port = ports.has_bound_port();
  leg.takes_block = record.has_pool_access;
  if (leg.reclaims_block)
    leg.connection.set_local_endpoint(Side::kOutside, {get_policy().get_address(leg.full_address), 0});
  Decision decision = get_passing_decision(leg.connection, side, 0);
  decision.drop_reason = leg.drop_reason;
  return decision;
}

Decision Executor::decide(Transaction& transaction, const StateRecord& record, bool is_change) {
  const BatchIndex batch = is_change ? append_and_apply(transaction) : transaction.get_dependency();
  if (transaction.is_insertion()) created_count_.add();
  if (transaction.get_rule() != kNoIndex) add_traffic_entry(transaction.get_rule(), 0);
  Decision decision = get_passing_decision(transaction.get_connection(), record.input.key.side, batch);
  decision.drop_reason = transaction.get_drop_reason();
  if (!is_allowed_by_rule(get_policy(), transaction.get_rule())) decision.rule = transaction.get_rule();
  if (decision.drop_reason != packet::DropReason::kNone) report_refusal(transaction, record);
  if (transaction.is_insertion() && record.waits_for_disk) {
    decision.drop_reason = packet::DropReason::kDiskWait;
    disk_wait_count_.add();
  }
  return decision;
}

BatchIndex Executor::execute(StateRecord record) {
  if (planned_legs_ != nullptr || !stream_.has_space(kMaxStateRecordBytes)) return 0;
  std::optional<Transaction> transaction(std::in_place, state_, writer_, record);
  const BatchIndex batch = transaction->plan(CreationMode::kRefused) ? append_and_apply(*transaction) : 0;
  const bool needs_reservation = transaction->get_ports().needs_reservation();
  transaction.reset();
  if (needs_reservation) reserve_ports(record.subscriber, record.time_ms);
  return batch;
}

void Executor::terminate_if_unchanged(std::uint32_t slot, const Connection& expected, GroupTimeMs now) {
  if (!stream_.has_space(kMaxStateRecordBytes)) return;
  StateRecord record{.type = RecordType::kTermination,
                     .subscriber = expected.subscriber,
                     .input = {expected.get_key(Side::kInside)},
                     .predicted_slot = slot,
                     .time_ms = now};
  Transaction transaction(state_, writer_, record);
  if (transaction.plan(CreationMode::kRefused) && transaction.get_old_connection() == expected)
    append_and_apply(transaction);
}

bool Executor::start_remote_host_rest(const Connection& row, GroupTimeMs end_ms) {
  if (!stream_.has_space(kMaxStateRecordBytes)) return false;
  StateRecord record{
      .type = RecordType::kRemoteHostRest,
      .subscriber = row.subscriber,
      .input = {make_rest_key(row.get_key(Side::kInside), row.get_local_endpoint(Side::kOutside).address)},
      .time_ms = end_ms};
  Transaction transaction(state_, writer_, record, durable_batch_, stream_.get_open_batch());
  if (!transaction.plan(CreationMode::kAllowed))
    return end_ms <= transaction.get_old_connection().deadline_ms;
  append_and_apply(transaction);
  return true;
}

// At the spare limit, the subscriber displaces one that has been idle for longer.
bool Executor::reserve_ports(std::uint32_t subscriber, GroupTimeMs now) {
  bool has_reserved = false;
  const auto try_reserve = [&] {  // Returns the address that had no block.
    if (!stream_.has_space(kMaxStateRecordBytes)) return kNoIndex;
    StateRecord record{.type = RecordType::kReservation, .subscriber = subscriber, .time_ms = now};
    Transaction transaction(state_, writer_, record);
    has_reserved |= transaction.plan(CreationMode::kRefused) && append_and_apply(transaction) != 0;
    return transaction.get_ports().get_full_address();
  };
  const std::uint32_t full_address = try_reserve();
  if (full_address != kNoIndex &&
      release_spare_block(*this, full_address, now, state_.load_reservations(subscriber).row.active_tick))
    try_reserve();
  return has_reserved;
}

bool Executor::execute_for_block(RecordType type, std::uint32_t block, GroupTimeMs now) {
  const PortPool& pool = state_.pool;
  const std::uint32_t owner = pool.get_owner(block);
  const PoolAccess access{.external_address = get_policy().get_address(pool.get_address_index(block)),
                          .first_port = pool.get_first_port(block)};
  return owner != kNoIndex &&
         execute({.type = type, .subscriber = owner, .time_ms = now, .pool = access}) != 0;
}

BatchIndex Executor::append_and_apply(Transaction& transaction) {
  StateRecordBuffer buffer;
  const BatchIndex batch = stream_.append(transaction.encode_record(buffer), transaction.get_dependency());
  transaction.apply(batch);
  return batch;
}

// Returns false beyond the rate limit. For a subscriber's own limit, the caller holds its lock.
bool Executor::try_start_notice(NatEventKind kind, std::uint32_t subscriber, GroupTimeMs now) {
  if (!stream_.has_space(sizeof(NoticeRecord))) return false;
  if (kind == NatEventKind::kPoolExhausted || kind == NatEventKind::kTableFull) {
    if (now < next_notice_ms_) return false;
    next_notice_ms_ = now + kSharedNoticeIntervalMs;
    return true;
  }
  std::uint32_t& next_tick = state_.subscriber_details.get_derived(subscriber).next_tick;
  if (get_current_tick(now) < next_tick) return false;
  next_tick = get_tick_after(now + kSubscriberNoticeIntervalMs);
  return true;
}

void Executor::report_host_refusal(packet::DropReason reason, const Ipv6Prefix& prefix,
                                   std::uint32_t subscriber, std::uint32_t limit, GroupTimeMs now) {
  if (is_dry_run()) return;
  const NatEventKind kind = get_limit_event(reason).value();
  std::unique_lock<SpinLock> guard;
  if (kind != NatEventKind::kTableFull)
    guard = std::unique_lock(state_.subscribers.get_derived(subscriber).lock);
  if (!try_start_notice(kind, subscriber, now)) return;
  const NoticeRecord notice{.word_count = sizeof(NoticeRecord) / log::kLogWordBytes,
                            .kind = kind,
                            .prefix_length = prefix.length,
                            .prefix_bits = prefix.address.high,
                            .own_limit = limit};
  stream_.append(get_object_bytes(notice), 0);
}

// The caller holds the subscriber's lock.
void Executor::report_refusal(Transaction& transaction, const StateRecord& record) {
  const auto kind = get_limit_event(transaction.get_drop_reason());
  if (!kind || !try_start_notice(*kind, record.subscriber, record.time_ms)) return;
  NoticeRecord notice{.kind = *kind, .inside_address = state_.get_numbering().get_address(record.subscriber)};
  if (*kind == NatEventKind::kAddressExhausted) {
    notice.word_count = 2;
    notice.protocol = record.input.key.protocol;
    notice.external_address = state_.get_policy().get_address(transaction.get_ports().get_full_address());
  } else if (is_at_protocol_quota(state_.find_class(record.subscriber),
                                  state_.subscribers.get_derived(record.subscriber),
                                  record.input.key.protocol, transaction.get_drop_reason())) {
    notice.protocol = record.input.key.protocol;
  }
  if (const auto prefix = state_.find_prefix(get_policy(), record.subscriber)) {
    notice.word_count = 3;
    notice.inside_address = {};
    notice.prefix_length = prefix->length;
    notice.prefix_bits = prefix->address.high;
  }
  stream_.append(get_object_bytes(notice).first(notice.word_count * log::kLogWordBytes), 0);
}

void Executor::flush_traffic() {
  if (traffic_record_.is_empty()) return;
  const Bytes record = traffic_record_.finish_record();
  if (stream_.has_space(record.size())) stream_.append(record, 0);
  traffic_record_.clear();
}

}  // namespace ftnat::nat
