#include "nat/translate/standalone.h"

#include "base/errors.h"
#include "nat/policy/assignment_change.h"
#include "nat/policy/policy_change.h"
#include "nat/policy/static_quarantine.h"
#include "nat/pool/idle_reserver.h"

namespace ftnat::nat {

StandaloneNat::StandaloneNat(const NatLayout& layout) : state_(layout, 1) {}

StandaloneNat::StandaloneNat(const NatLayout& layout, const NatSettings& settings, std::uint64_t seed)
    // The tables' hash keys are seeded too, since a collision can change the order of a burst's frames.
    : state_(layout, 1, std::mt19937_64(seed)) {
  resume({});
  install_policy(derive_policy(state_, settings, std::bit_cast<HashKey>(std::array{seed, ~seed})));
}

void StandaloneNat::resume(LogPosition position) {
  log_.reset(position);
  sequencer_.open_batch(position.batch + 1);
  sequencer_.set_slot_numbering_id(state_.get_slot_numbering_id());
  header_.position.epoch = position.epoch + 1;
}

void StandaloneNat::advance_time(GroupTimeMs now) {
  header_.group_time_ms = now;
  log::Stream& stream = executor_.get_stream();
  if (get_current_tick(now) != std::exchange(swept_tick_, get_current_tick(now))) {
    const std::uint64_t connection_count = state_.slots.get_used_count();
    while (!sweeper_.sweep_all(now)) seal_batch();
    freed_slot_count_ += connection_count - state_.slots.get_used_count();
    // A slot is not reused in the batch that freed it.
    if (freed_slot_count_ >= (state_.connections.get_slot_count() - state_.layout.max_connections) / 2)
      seal_batch();
    if (has_ended_quarantine(state_, state_.get_policy(), now) ||
        is_assignment_report_due(state_.get_policy(), now))
      reload(state_.get_policy().get_settings());
  }
  if (!stream.has_space(stream.get_capacity_bytes() * 3 / 4)) seal_batch();
}

void StandaloneNat::seal_batch() {
  executor_.flush_traffic();
  freed_slot_count_ = 0;
  log_.release_batches(log_.get_last_batch());
  FTNAT_ASSERT(sequencer_.seal_batch(header_, log_));
}

void StandaloneNat::reload(const NatSettings& settings,
                           std::optional<std::vector<StaticMapping>> port_forwards) {
  const auto policy =
      derive_policy(state_, settings, {}, {}, nullptr, {}, header_.group_time_ms, std::move(port_forwards));
  while (!release_conflicting_spare_blocks(executor_, *policy, header_.group_time_ms)) seal_batch();
  seal_batch();
  install_policy(policy);
}

void StandaloneNat::start_recovery_quarantine(bool has_unknown_ports) {
  seal_batch();
  install_policy(derive_recovery_policy(state_, header_.group_time_ms, has_unknown_ports));
}

void StandaloneNat::install_policy(const std::shared_ptr<Policy>& policy) {
  check_policy_conflicts(state_, *policy);
  log_.release_batches(log_.get_last_batch());
  FTNAT_ASSERT(append_policy(state_, sequencer_, log_, header_, policy, encode_policy(policy->get_data())));
}

}  // namespace ftnat::nat
