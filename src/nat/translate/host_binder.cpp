#include "nat/translate/host_binder.h"

#include "nat/state/binding_record.h"

namespace ftnat::nat {
namespace {

constexpr std::uint64_t kBindingCycleMs = 2000;
// A visit reads one used slot, or skips up to 64 free ones.
constexpr int kMaxBindingVisitsPerStep = 4096;
constexpr int kMaxFreedBindingsPerStep = 32;
// The last quarter of the host table is for subscribers with fewer hosts than this.
constexpr std::uint32_t kPreferredHostCount = 4;

// The caller holds Bindings::lock.
BatchIndex get_binding_dependency(const Bindings& bindings) {
  return get_later_batch(bindings.prefixes.get_batch(bindings.last_prefix_slot),
                         bindings.hosts.get_batch(bindings.last_host_slot));
}

// The caller holds Bindings::lock and the subscriber's.
template <class Row>
void log_binding_change(Executor& executor, const BindingChange<Row>& change, GroupTimeMs now_ms) {
  NatState& state = executor.get_state();
  StateRecordBuffer buffer;
  const BatchIndex dependency =
      std::max({get_binding_dependency(state.bindings), state.get_policy().get_batch(),
                state.subscribers.get_batch(change.subscriber)});
  const BatchIndex batch =
      executor.get_stream().append(encode_binding_record(state, change, now_ms, buffer), dependency);
  apply_binding_change(state, change, batch, executor.get_writer());
  (std::same_as<Row, HostRow> ? state.bindings.last_host_slot : state.bindings.last_prefix_slot) =
      change.slot;
}

// Returns the slot, or kNoSlot if the table is full. The caller holds Bindings::lock.
std::uint32_t bind_prefix(Executor& executor, const Ipv6Prefix& prefix, GroupTimeMs now_ms) {
  NatState& state = executor.get_state();
  const Policy& policy = state.get_policy();
  const IndexedSlotSet& used_slots = state.bindings.get_used_prefixes();
  if (used_slots.get_count() >= policy.get_settings().nat64.get_max_subscribers()) return kNoSlot;
  const std::uint32_t slot =
      used_slots.find_free_slot(state.bindings.prefix_cursor, policy.get_prefix_end_slot());
  if (executor.is_dry_run())
    executor.get_planned_host().new_subscriber_class =
        &policy.get_class_map().find_ipv6_class(prefix.address);
  if (slot == kNoSlot || executor.is_dry_run()) return slot;
  const std::uint32_t subscriber = policy.get_prefix_subscriber(slot);
  // The counts of the previous prefix ended before its last block's quarantine.
  const BatchIndex binding_batch =
      policy.get_data().format_level >= 1 ? executor.get_stream().get_open_batch() : 0;
  const PrefixRow row{prefix.address.high,
                      prefix.length,
                      binding_batch.get_value(),
                      {state.counters.load(get_traffic_counter(subscriber, Side::kInside)),
                       state.counters.load(get_traffic_counter(subscriber, Side::kOutside))}};
  const std::lock_guard guard(state.subscribers.get_derived(subscriber).lock);
  log_binding_change<PrefixRow>(executor, {subscriber, slot, row}, now_ms);
  return state.bindings.prefix_cursor = slot;
}

}  // namespace

HostPin::HostPin(const Bindings& bindings, Ipv6Address address) {
  const std::uint32_t slot = bindings.find_host(address);
  if (slot == kNoSlot) return;
  std::atomic<std::uint32_t>& count = bindings.get_reference_count(slot);
  // Acquire: the row that a completed removal has stored.
  if ((count.fetch_add(1, std::memory_order_acquire) & HostUsage::kIsBeingFreed) != 0 ||
      !bindings.hosts.load(slot).row.has_address(address)) {
    count.fetch_sub(1, std::memory_order_relaxed);  // Relaxed: nothing was done under it.
    return;
  }
  count_ = &count;
  id_ = get_host_id(slot);
}

void pin_hosts(const Bindings& bindings, std::span<const Ipv6Address> hosts, std::vector<HostPin>& pins) {
  const FlowIndex& index = bindings.get_host_index();
  for (const Ipv6Address host : hosts) prefetch_for_read(index.locate(bindings.compute_hash(host)));
  for (const Ipv6Address host : hosts)
    prefetch_for_write(bindings.hosts.locate(index.predict_slot(bindings.compute_hash(host))));
  pins.clear();
  for (const Ipv6Address host : hosts) pins.emplace_back(bindings, host);
}

packet::DropReason bind_host(Executor& executor, Ipv6Address address, GroupTimeMs now_ms, HostPin& pin) {
  NatState& state = executor.get_state();
  Bindings& bindings = state.bindings;
  const Policy& policy = state.get_policy();
  const Nat64Settings& settings = policy.get_settings().nat64;
  if (!settings.is_inside(address)) return packet::DropReason::kSourceNotInside;
  if (!executor.get_stream().has_space(2 * kMaxStateRecordBytes)) return packet::DropReason::kLogFull;
  const std::lock_guard guard(bindings.lock);
  pin = HostPin(bindings, address);
  if (pin) return packet::DropReason::kNone;
  const std::uint32_t used_count = bindings.get_used_hosts().get_count();
  const Ipv6Prefix prefix = settings.get_subscriber_prefix(address);
  const auto refuse_as_full = [&](std::uint32_t limit) {
    executor.report_host_refusal(packet::DropReason::kNat64TableFull, prefix, kNoIndex, limit, now_ms);
    return packet::DropReason::kNat64TableFull;
  };
  if (used_count >= settings.get_max_hosts()) return refuse_as_full(settings.get_max_hosts());
  std::uint32_t prefix_slot = bindings.find_prefix(prefix);
  if (prefix_slot == kNoSlot) prefix_slot = bind_prefix(executor, prefix, now_ms);
  if (prefix_slot == kNoSlot) return refuse_as_full(settings.get_max_subscribers());
  const std::uint32_t subscriber = policy.get_prefix_subscriber(prefix_slot);
  const std::uint32_t own_count = bindings.prefixes.get_derived(prefix_slot).host_count.get();
  if (own_count >= settings.max_hosts_per_subscriber) {
    executor.report_host_refusal(packet::DropReason::kHostQuota, prefix, subscriber,
                                 settings.max_hosts_per_subscriber, now_ms);
    return packet::DropReason::kHostQuota;
  }
  const std::uint32_t slot =
      bindings.get_used_hosts().find_free_slot(bindings.host_cursor, policy.get_host_end_slot());
  if (slot == kNoSlot || (own_count >= kPreferredHostCount && used_count >= settings.get_max_hosts() / 4 * 3))
    return refuse_as_full(settings.get_max_hosts());
  if (executor.is_dry_run()) {
    executor.get_planned_host().id = get_host_id(slot);
    executor.get_planned_host().subscriber = subscriber;
    return packet::DropReason::kNone;
  }
  const std::lock_guard subscriber_guard(state.subscribers.get_derived(subscriber).lock);
  const HostRow row{address, subscriber + 1, bindings.hosts.load(slot).row.sequence + 1};
  log_binding_change<HostRow>(executor, {subscriber, slot, row}, now_ms);
  bindings.host_cursor = slot;
  pin = HostPin(bindings, address);
  FTNAT_ASSERT(static_cast<bool>(pin));
  return packet::DropReason::kNone;
}

bool is_outdated_prefix(const NatState& state, std::uint32_t subscriber) {
  const std::optional<Ipv6Prefix> prefix = state.find_prefix(state.get_policy(), subscriber);
  return prefix && (prefix->length != state.get_policy().get_settings().nat64.subscriber_prefix_length ||
                    state.find_class(subscriber).is_removed());
}

BatchIndex get_last_binding_batch(const Bindings& bindings) {
  const std::lock_guard guard(bindings.lock);
  return get_binding_dependency(bindings);
}

std::uint32_t BindingSweeper::count_slots() const {
  if (state_.bindings.get_used_prefixes().get_count() == 0) return 0;
  return state_.get_policy().get_host_end_slot() + state_.get_policy().get_prefix_end_slot();
}

// A prefix's visit releases two spare blocks and frees the slot.
bool BindingSweeper::has_space() const { return executor_.get_stream().has_space(4 * kMaxStateRecordBytes); }

void BindingSweeper::sweep_step(GroupTimeMs elapsed_ms, GroupTimeMs now_ms) {
  const std::uint32_t slot_count = count_slots();
  const std::uint64_t share_ms = std::min(elapsed_ms.get_value(), kBindingCycleMs);
  std::uint64_t due_count = (slot_count * share_ms + kBindingCycleMs - 1) / kBindingCycleMs;
  for (int visit_count = 0, freed_count = 0;
       due_count > 0 && visit_count < kMaxBindingVisitsPerStep && freed_count < kMaxFreedBindingsPerStep;
       ++visit_count) {
    if (cursor_ >= slot_count) cursor_ = 0;
    const std::uint32_t free_count = std::min<std::uint64_t>(count_free_slots(cursor_), due_count);
    if (free_count == 0 && visit_slot(cursor_, now_ms)) {
      if (!has_space()) return;
      ++freed_count;
    }
    cursor_ += std::max(free_count, 1U);
    due_count -= std::max(free_count, 1U);
  }
}

std::uint32_t BindingSweeper::count_free_slots(std::uint32_t index) const {
  const std::uint32_t host_end_slot = state_.get_policy().get_host_end_slot();
  return index < host_end_slot
             ? std::min(state_.bindings.get_used_hosts().count_free_slots(index), host_end_slot - index)
             : state_.bindings.get_used_prefixes().count_free_slots(index - host_end_slot);
}

bool BindingSweeper::sweep_all(GroupTimeMs now_ms) {
  for (std::uint32_t index = 0, count = count_slots(); index < count; ++index) {
    if (visit_slot(index, now_ms) && !has_space()) return false;
  }
  return true;
}

bool BindingSweeper::visit_slot(std::uint32_t index, GroupTimeMs now_ms) {
  const std::uint32_t host_end_slot = state_.get_policy().get_host_end_slot();
  if (index < host_end_slot)
    return state_.bindings.get_used_hosts().contains(index) && visit_host(index, now_ms);
  const std::uint32_t slot = index - host_end_slot;
  return state_.bindings.get_used_prefixes().contains(slot) && visit_prefix(slot, now_ms);
}

bool BindingSweeper::visit_host(std::uint32_t slot, GroupTimeMs now_ms) {
  Bindings& bindings = state_.bindings;
  std::atomic<std::uint32_t>& count = bindings.get_reference_count(slot);
  if (count.load(std::memory_order_relaxed) != 0) return false;  // Relaxed: the exchange below decides.
  if (!has_space()) return true;
  const std::lock_guard guard(bindings.lock);
  const HostRow row = bindings.hosts.load(slot).row;
  if (!row.is_used()) return false;
  const std::lock_guard subscriber_guard(state_.subscribers.get_derived(row.owner - 1).lock);
  std::uint32_t expected = 0;
  if (!count.compare_exchange_strong(expected, HostUsage::kIsBeingFreed)) return false;
  log_binding_change<HostRow>(executor_, {row.owner - 1, slot, {.sequence = row.sequence + 1}}, now_ms);
  count -= HostUsage::kIsBeingFreed;
  return true;
}

bool BindingSweeper::visit_prefix(std::uint32_t slot, GroupTimeMs now_ms) {
  Bindings& bindings = state_.bindings;
  if (bindings.prefixes.get_derived(slot).host_count.get() != 0) return false;
  const Nat64Settings& settings = state_.get_policy().get_settings().nat64;
  const std::uint32_t subscriber = state_.get_policy().get_prefix_subscriber(slot);
  const bool is_outdated = is_outdated_prefix(state_, subscriber);
  const std::uint64_t used_count = bindings.get_used_prefixes().get_count();
  // Outdated prefixes give way first, unless the table is 15/16 full.
  const std::uint64_t sixteenth_count = !is_outdated && now_ms < outdated_end_ms_ ? 15 : 14;
  const bool needs_slot =
      settings.is_enabled() && used_count * 16 > settings.max_subscribers * sixteenth_count;
  if (!needs_slot && !is_outdated) return false;
  SubscriberUsage& usage = state_.subscribers.get_derived(subscriber);
  const auto find_block = [&](unsigned flag) {
    const std::lock_guard guard(usage.lock);
    return BlockTree(state_.pool.blocks, usage).find_block(0, kNoIndex, flag);
  };
  if (is_outdated) outdated_end_ms_ = now_ms + GroupTimeMs{2 * kBindingCycleMs};
  if (!needs_slot && usage.root_block.get() == kNoIndex) return false;
  if (!has_space()) return true;
  if (find_block(BlockUsage::kAllocated) != kNoIndex) return false;  // It is in its quarantine.
  for (std::uint32_t block = 0; (block = find_block(BlockUsage::kSpare)) != kNoIndex;) {
    if (!executor_.release_block(block, now_ms) || !has_space()) return true;
  }
  if (!needs_slot) return true;
  const std::lock_guard guard(bindings.lock);
  const std::lock_guard subscriber_guard(usage.lock);
  if (bindings.prefixes.load(slot).row.is_used() && state_.is_idle_prefix(subscriber) &&
      get_current_tick(now_ms) >= bindings.prefixes.get_derived(slot).retention_end_tick.get())
    log_binding_change<PrefixRow>(executor_, {subscriber, slot, {}}, now_ms);
  return true;
}

}  // namespace ftnat::nat
