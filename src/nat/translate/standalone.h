// The state machine with one executor, no threads and no peers: for captures and tests.
#pragma once

#include "nat/state/sweeper.h"

namespace ftnat::nat {

class StandaloneNat {
 public:
  static constexpr std::size_t kLogBytes = std::size_t{64} << 20;

  // An empty state, without a policy. The caller loads a snapshot or replays a log, then calls resume().
  explicit StandaloneNat(const NatLayout& layout);
  // A new NAT. The same seed and inputs give the same translations.
  StandaloneNat(const NatLayout& layout, const NatSettings& settings, std::uint64_t seed);

  // Continues the log after `position`, where the state now is, in the next epoch.
  void resume(LogPosition position);
  // Expires what is due at `now`, which never decreases, and makes room in the stream. Call it before each
  // packet.
  void advance_time(GroupTimeMs now);
  // Throws InputError and changes nothing if `settings` conflicts with the state.
  void reload(const NatSettings& settings, std::optional<std::vector<StaticMapping>> port_forwards = {});
  // Starts a recovery quarantine at the time of the last advance_time().
  void start_recovery_quarantine(bool has_unknown_ports = false);
  // Appends all records so far to the log, which retains the newest kLogBytes.
  void seal_batch();

  Executor& get_executor() { return executor_; }
  NatState& get_state() { return state_; }
  log::BatchLog& get_log() { return log_; }
  log::Sequencer& get_sequencer() { return sequencer_; }
  [[nodiscard]] Epoch get_epoch() const { return header_.position.epoch; }

 private:
  void install_policy(const std::shared_ptr<Policy>& policy);

  NatState state_;
  log::BatchLog log_{kLogBytes};
  log::Sequencer sequencer_{1, log::Stream::kMaxCapacityBytes};
  Executor executor_{state_, sequencer_.get_stream(0), 0};
  Sweeper sweeper_{executor_, 0, 1, 0};
  log::BatchHeader header_{.flags = kRulesFlags};
  std::uint64_t freed_slot_count_ = 0;  // At least those of the open batch.
  Tick swept_tick_ = kNoTick;
};

}  // namespace ftnat::nat
