#include "bench/traffic/subscriber_table.h"

#include "base/clock.h"

namespace ftnat::bench {
namespace {

// A binding stops counting at the start of its tick, so the count stays a lower bound.
constexpr std::int32_t kTickMs = 128;

}  // namespace

SubscriberTable::SubscriberTable(Scenario& scenario, std::size_t thread_index, PacketChecker& checker)
    : bindings_(scenario.bindings),
      checker_(checker),
      first_address_(scenario.options.addresses.first_subscriber.value + thread_index),
      address_step_(scenario.options.thread_count),
      first_external_(scenario.options.addresses.first_external.value),
      max_binding_count_(scenario.workload.nat.max_ports_per_subscriber),
      subscribers_(scenario.subscriber_counts[thread_index]),
      wheel_start_ms_(to_wrapping_ms(get_monotonic_ns())),
      is_external_seen_(scenario.workload.nat.external_address_count) {
  subscribers_.prefault();
}

void SubscriberTable::prefetch_binding(const Binding& binding) {
  bindings_.add_prefetches(binding, prefetches_);
  prefetches_.add_write(&subscribers_[get_index(binding.inside.address.value)]);
}

void SubscriberTable::acquire_binding(const Binding& binding, WrappingMs now_ms) {
  // A binding is in force until its expiry, whether or not its release is applied.
  if (subtract_times(earliest_release_ms_, now_ms) <= 0) apply_releases();
  is_external_seen_[binding.external.address.value - first_external_] = true;
  const BindingTable::Claim claim = bindings_.acquire(binding, now_ms);
  if (claim == BindingTable::Claim::kShared) return;
  if (claim == BindingTable::Claim::kConflict) {
    checker_.report_violation(Violation::kDoubleBoundPorts, [&] {
      return fmt::format("{} was given to {} while another endpoint held it", to_string(binding.external),
                         to_string(binding.inside));
    });
  }
  Subscriber& subscriber = subscribers_[get_index(binding.inside.address.value)];
  if (++subscriber.binding_count <= max_binding_count_ || subscriber.has_overrun_quota) return;
  apply_releases();
  expire_bindings(now_ms, SIZE_MAX);
  if (subscriber.binding_count <= max_binding_count_) return;
  subscriber.has_overrun_quota = true;
  checker_.report_violation(Violation::kQuotaOverruns, [&] {
    return fmt::format("{} holds {} ports", to_string(binding.inside.address), subscriber.binding_count);
  });
}

void SubscriberTable::release_binding(const Binding& binding, WrappingMs expiry_ms) {
  bindings_.add_prefetches(binding, prefetches_);
  if (releases_.empty() || subtract_times(expiry_ms, earliest_release_ms_) < 0)
    earliest_release_ms_ = expiry_ms;
  releases_.emplace_back(binding, expiry_ms);
}

void SubscriberTable::maintain(WrappingMs now_ms) {
  prefetches_.issue();
  for (Subscriber* subscriber : ended_subscribers_) --subscriber->live_count;
  ended_subscribers_.clear();
  apply_releases();
  expire_bindings(now_ms, PacketChecker::kBatchSize);
}

void SubscriberTable::apply_releases() {
  for (const auto& [binding, expiry_ms] : releases_) {
    const std::optional<WrappingMs> last_expiry_ms = bindings_.release(binding, expiry_ms);
    if (!last_expiry_ms) continue;
    const std::size_t tick = std::max(subtract_times(*last_expiry_ms, wheel_start_ms_), 0) / kTickMs;
    if (tick >= wheel_.size()) wheel_.resize(tick + 1);
    wheel_[tick].push_back(get_index(binding.inside.address.value));
  }
  releases_.clear();
}

void SubscriberTable::expire_bindings(WrappingMs now_ms, std::size_t max_count) {
  if (wheel_.empty()) wheel_start_ms_ = now_ms;
  while (!wheel_.empty() && subtract_times(now_ms, wheel_start_ms_) >= 0) {
    std::vector<std::uint32_t>& due = wheel_.front();
    for (const std::uint32_t index : std::span(due).last(std::min(due.size(), max_count)))
      prefetch_for_write(&subscribers_[index]);
    for (; !due.empty(); due.pop_back()) {
      if (max_count-- == 0) return;
      --subscribers_[due.back()].binding_count;
    }
    if (subtract_times(now_ms, wheel_start_ms_) < kTickMs) return;
    wheel_.pop_front();
    wheel_start_ms_ += kTickMs;
  }
}

}  // namespace ftnat::bench
