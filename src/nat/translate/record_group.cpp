#include "nat/translate/record_group.h"

#include "nat/pool/port_rules.h"
#include "nat/translate/admission.h"
#include "nat/translate/connection_update.h"

namespace ftnat::nat {

[[gnu::always_inline]] inline void RecordGroup::add_record(std::size_t size_bytes) {
  size_bytes_ += size_bytes;
  stream_.prefetch_space(size_bytes_ + kCacheLineBytes);  // The append would wait for its stores to miss.
  if (++record_count_ == kMaxRecordCount) append_and_apply();
}

[[gnu::always_inline]] inline void RecordGroup::lock_subscriber(std::uint32_t subscriber) {
  SpinLock& lock = state_.subscribers.get_derived(subscriber).lock;
  if (lock.try_lock()) [[likely]]
    return;
  commit_records();
  lock.lock();
}

[[gnu::flatten]] bool RecordGroup::add_update(const packet::FlowInput& input, std::uint32_t slot,
                                              GroupTimeMs now_ms, Route::Leg& leg) {
  const Policy& policy = state_.get_policy();
  if (policy.is_external(input.key.remote_address) || !has_space()) [[unlikely]]
    return false;
  if (!state_.connections.try_lock(slot)) [[unlikely]] {
    commit_records();
    state_.connections.lock(slot);
  }
  Update& update = updates_[update_count_];
  state_.connections.load_locked(slot, update.before);
  const Connection& before = update.before;
  const std::size_t size_bytes =
      plan_connection_update(policy, input, now_ms, slot, before, update.after, &records_[size_bytes_]);
  if (size_bytes == 0) [[unlikely]] {
    state_.connections.unlock(slot);
    return false;
  }
  update.after.sequence = before.sequence + 1;
  update.slot = slot;
  leg = {before.get_local_endpoint(get_opposite(input.key.side)), before.subscriber};
  // The row's lock keeps the host's slot from being reused.
  if (is_host_id(leg.translated.address)) [[unlikely]]
    last_host_ = state_.bindings.hosts.load(get_host_slot(leg.translated.address)).row.address;
  dependency_ = get_later_batch(dependency_, state_.connections.get_batch(slot));
  ++update_count_;
  add_record(size_bytes);
  return true;
}

[[gnu::flatten]] bool RecordGroup::add_opening(const packet::FlowInput& input, const PreparedInput& prepared,
                                               GroupTimeMs now_ms, Route::Leg& leg) {
  if (!is_plain_opening(state_, input.key) || !has_space()) [[unlikely]]
    return false;
  lock_subscriber(prepared.subscriber);
  Opening& opening = openings_[opening_count_];
  if (!plan_opening(input, prepared, now_ms, opening)) [[unlikely]] {
    state_.subscribers.get_derived(prepared.subscriber).lock.unlock();
    return false;
  }
  leg = {opening.connection.get_local_endpoint(Side::kOutside), prepared.subscriber};
  const bool needs_reservation = opening.needs_reservation;
  ++opening_count_;
  add_record(encode_opening_record(input, now_ms, opening, &records_[size_bytes_]));
  if (needs_reservation) {
    commit_records();
    executor_.reserve_ports(prepared.subscriber, now_ms);
  }
  return true;
}

SubscriberDetailRow& RecordGroup::edit_details(Opening& opening) const {
  if (!std::exchange(opening.changes_details, true))
    state_.subscriber_details.load_locked(opening.connection.subscriber, opening.details);
  return opening.details;
}

// Inlined after the many branches of is_plain_opening(), GCC would take it for cold and optimize it for size.
[[gnu::noinline, gnu::flatten]] bool RecordGroup::plan_opening(const packet::FlowInput& input,
                                                               const PreparedInput& prepared,
                                                               GroupTimeMs now_ms, Opening& opening) {
  const Policy& policy = state_.get_policy();
  const SubscriberUsage& usage = state_.subscribers.get_derived(prepared.subscriber);
  const auto has_key = [&](std::uint32_t slot) {
    return state_.connections.load(slot).row.has_key(input.key);
  };
  if (usage.terminated_count.get() != 0 || state_.flow_index.find(prepared.flow_hash, has_key) != kNoSlot)
      [[unlikely]]
    return false;
  Connection& connection = opening.connection = {};
  const ClassPolicy& subscriber_class = state_.find_class(prepared.subscriber);
  const ClassPolicy& connection_class =
      state_.find_connection_class(prepared.subscriber, input.key.local_address, subscriber_class);
  set_first_key(connection, input.key, prepared.subscriber, connection_class);
  // The record of an IPv6 host's logged connection has an Ipv6Identity.
  if (!admit_host(policy, connection) || (connection.has_flag(Connection::kExtended) && connection.is_logged))
      [[unlikely]]
    return false;
  connection.open(input, now_ms, policy.get_timeouts(connection));
  opening.takes_reserved_port = opening.needs_reservation = opening.changes_details = false;
  static constexpr Connection kUnusedRow{};
  std::uint64_t old_arrival_us = 0;
  const auto edit_arrivals = [&]() -> RateArrivals& {
    RateArrivals& arrivals_us = edit_details(opening).rate_arrivals_us;
    old_arrival_us = arrivals_us[to_index(Side::kInside)];
    return arrivals_us;
  };
  if (admit_connection(
          policy, {connection, kUnusedRow, subscriber_class, connection_class, usage, Side::kInside, now_ms},
          opening.rule, edit_arrivals) != packet::DropReason::kNone) [[unlikely]]
    return false;
  const std::uint64_t arrival_us =
      opening.changes_details ? opening.details.rate_arrivals_us[to_index(Side::kInside)] : 0;
  opening.rate_arrival_us = arrival_us != old_arrival_us ? arrival_us : 0;
  state_.subscribers.load_locked(prepared.subscriber, opening.subscriber);
  if (const auto external = state_.mappings.find(get_mapping_key(connection))) {
    connection.set_local_endpoint(Side::kOutside, *external);
    if (state_.subscriber_details.load(prepared.subscriber).row.unsynced_batch >
        executor_.get_durable_batch()) [[unlikely]]
      return false;
  } else if (!is_within_port_quota(subscriber_class, usage, connection) ||
             !plan_binding(prepared, subscriber_class, now_ms, opening)) [[unlikely]] {
    return false;
  }
  const BatchIndex open_batch = stream_.get_open_batch();
  opening.slot = state_.slots.allocate(executor_.get_writer(), policy.get_max_connections(), open_batch);
  if (opening.slot == kNoSlot) [[unlikely]]
    return false;
  opening.slot_age = compute_slot_age(state_.connections, opening.slot, open_batch);
  opening.subscriber_sequence = opening.subscriber.sequence++;
  dependency_ = get_later_batch(dependency_, state_.subscribers.get_batch(prepared.subscriber));
  return true;
}

bool RecordGroup::plan_binding(const PreparedInput& prepared, const ClassPolicy& subscriber_class,
                               GroupTimeMs now_ms, Opening& opening) {
  const PortPool& pool = state_.pool;
  const Policy& policy = state_.get_policy();
  SubscriberUsage& usage = state_.subscribers.get_derived(prepared.subscriber);
  SubscriberRow& row = opening.subscriber;
  ReservedPorts& set = row.first_set;
  const std::uint32_t address_index = row.get_paired_index();
  const Endpoint inside = opening.connection.get_local_endpoint(Side::kInside);
  if (set.bits == 0 ||
      set.get_batch(state_.subscribers.get_batch(prepared.subscriber)) > executor_.get_durable_batch() ||
      !policy.is_usable(address_index, subscriber_class) ||
      !is_first_set_ready(state_, prepared.subscriber, row, now_ms)) [[unlikely]]
    return false;
  if (usage.port_count.get() == 0 ? may_prefer_other_address(state_, inside.address, address_index)
                                  : !has_mapping_on_address(pool, usage, address_index)) [[unlikely]]
    return false;
  if (pool.get_quarantined_group_count() != 0) {
    if (!row.has_second_set && may_take_tcp_quarantined_ports(policy, now_ms, opening.connection.protocol))
        [[unlikely]]
      return false;
    for (const ReservedPorts& other : state_.load_reservations(prepared.subscriber).row.sets) {
      if (other.bits != 0 && is_stale_block(state_, pool.get_block(other.group))) [[unlikely]]
        return false;
    }
  }
  const std::uint32_t bit =
      prepared.port_sequence == row.sequence ? prepared.port_bit : choose_reserved_bit(policy, row, inside);
  opening.connection.set_local_endpoint(Side::kOutside,
                                        {policy.get_address(address_index), pool.get_port(set.group, bit)});
  set.bits &= ~(std::uint64_t{1} << bit);
  if (set.bits == 0) {
    set = std::exchange(edit_details(opening).second_set, {});
    row.has_second_set = 0;
  }
  opening.takes_reserved_port = true;
  opening.needs_reservation = !row.has_second_set;
  return true;
}

[[gnu::flatten]] bool RecordGroup::add_expiry(std::uint32_t slot, std::uint32_t subscriber,
                                              GroupTimeMs time_ms, BatchIndex reclaimable_batch) {
  if (!has_space()) [[unlikely]]
    return false;
  lock_subscriber(subscriber);
  if (state_.connections.try_lock(slot)) [[likely]] {
    Expiry& expiry = expiries_[expiry_count_];
    expiry.slot = slot;
    if (plan_expiry(subscriber, time_ms, reclaimable_batch, expiry)) [[likely]] {
      ++expiry_count_;
      add_record(encode_expiry_record(time_ms, expiry, &records_[size_bytes_]));
      return true;
    }
    state_.connections.unlock(slot);
  }
  state_.subscribers.get_derived(subscriber).lock.unlock();
  return false;
}

bool RecordGroup::plan_expiry(std::uint32_t subscriber, GroupTimeMs time_ms, BatchIndex reclaimable_batch,
                              Expiry& expiry) {
  state_.connections.load_locked(expiry.slot, expiry.connection);
  const Connection& connection = expiry.connection;
  const BatchIndex batch = state_.connections.get_batch(expiry.slot);
  if (connection.protocol == packet::Protocol::kNone || connection.subscriber != subscriber ||
      connection.deadline_ms > time_ms || batch > reclaimable_batch || !connection.get_links().binds_port)
      [[unlikely]]
    return false;
  state_.subscribers.load_locked(subscriber, expiry.subscriber);
  const Unbinding unbinding = plan_unbinding(state_, expiry.subscriber, connection, time_ms);
  if (unbinding.needs_reservation || (state_.pool.get_quarantined_group_count() != 0 &&
                                      is_stale_block(state_, unbinding.block))) [[unlikely]]
    return false;
  expiry.block = unbinding.quarantine_end_tick != kNoTick ? unbinding.block : kNoIndex;
  state_.pool.blocks.load_locked(unbinding.block, expiry.block_row);
  expiry.block_row.quarantine_end_tick = unbinding.quarantine_end_tick;
  expiry.subscriber_sequence = expiry.subscriber.sequence++;
  dependency_ =
      get_later_batch(dependency_, get_later_batch(batch, state_.subscribers.get_batch(subscriber)));
  return true;
}

// No two of the records have a common row or subscriber, so their order does not matter.
[[gnu::noinline, gnu::flatten]] void RecordGroup::append_and_apply() {
  NatState& state = state_;
  const std::size_t writer = executor_.get_writer();
  const BatchIndex batch =
      stream_.append(Bytes(records_).first(std::exchange(size_bytes_, 0)),
                     get_later_batch(std::exchange(dependency_, {}), state.get_policy().get_batch()));
  record_count_ = 0;
  for (const Update& update : std::span(updates_).first(std::exchange(update_count_, 0))) {
    store_connection_update(state, update.slot, update.before, update.after, batch, writer,
                            /*is_replayed=*/false);
    state.connections.unlock(update.slot);
  }
  for (const Opening& opening : std::span(openings_).first(std::exchange(opening_count_, 0))) {
    const std::uint32_t subscriber = opening.connection.subscriber;
    apply_connection_insertion(state, opening.slot, opening.connection, batch, writer, /*is_replayed=*/false);
    if (opening.changes_details) state.subscriber_details.store(subscriber, opening.details, batch, writer);
    state.subscribers.store(subscriber, opening.subscriber, batch, writer);
    state.connections.unlock(opening.slot);
    state.subscribers.get_derived(subscriber).lock.unlock();
    executor_.count_opening(opening.rule);
  }
  for (const Expiry& expiry : std::span(expiries_).first(std::exchange(expiry_count_, 0))) {
    const std::uint32_t subscriber = expiry.connection.subscriber;
    apply_connection_removal(state, expiry.slot, expiry.connection, batch, writer, /*is_replayed=*/false);
    if (expiry.block != kNoIndex)
      apply_block_change(state, subscriber, expiry.block, expiry.block_row, batch, writer);
    state.subscribers.store(subscriber, expiry.subscriber, batch, writer);
    state.connections.unlock(expiry.slot);
    state.subscribers.get_derived(subscriber).lock.unlock();
  }
}

}  // namespace ftnat::nat
