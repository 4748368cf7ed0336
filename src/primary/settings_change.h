// A reload on the primary: replaces the policy at one policy batch, all or nothing.
//
// The slow parts, which are the transfer of new firewall rules, their compilation and larger NAT64 indexes,
// happen while the workers run. The workers pause only for the last check for conflicts and the policy batch
// itself. If that check finds rows of removed static mappings, a MappingRemoval runs, and the workers pause a
// second time.
#pragma once

#include "primary/mapping_removal.h"

namespace ftnat::primary {

class SettingsChange final : public OperatorChange {
 public:
  // Without `settings` it keeps the current ones. It always retires the addresses and subscribers that have
  // drained, and ends the quarantines that are due. Throws InputError if `version` is below that of the
  // current policy.
  SettingsChange(LogWriter& writer, nat::NatState& rows, std::optional<nat::NatSettings> settings,
                 std::optional<nat::SettingsVersion> version = {});
  ~SettingsChange() override;

  // These two precede the first step. See primary/upgrade.h.
  void raise_format_level(nat::FormatLevel level) { format_level_ = level; }
  // With ends_connections, an added forward displaces the dynamic mappings of its inside endpoints. An added
  // static address always does.
  void edit_port_forwards(const PortForwardEdit& edit, bool ends_connections);

  // Throws InputError if the settings conflict with the state.
  std::optional<MonotonicNs> step(MonotonicNs now_ns) override;
  [[nodiscard]] bool is_interruptible() const override { return phase_ == Phase::kRemoveMappings; }

 private:
  enum class Phase : std::uint8_t {
    kLogRules,
    kDerivePolicy,
    kReleaseBlocks,
    kPauseWorkers,
    kSubmitPolicy,
    kAwaitPolicy,
    kRemoveMappings,  // From kSubmitPolicy, and back to kReleaseBlocks.
  };

  // These return the time of the next step.
  MonotonicNs enter_phase(Phase phase, MonotonicNs now_ns);
  MonotonicNs log_rules(MonotonicNs now_ns);

  void derive_policy_batch();
  // One step of Bindings::prepare_indexes().
  bool prepare_indexes();
  // Returns false, and must be repeated, if the operator's stream is full.
  bool release_conflicting_blocks(MonotonicNs now_ns);
  // Whether a fleet has only now granted the address of this added mapping. Its inside endpoints may have
  // opened dynamic mappings meanwhile, which it then displaces.
  [[nodiscard]] bool has_awaited_address(const nat::StaticMapping& mapping) const;
  // The workers are paused. Returns false if no removed or displacing static mapping has rows.
  bool start_mapping_removal();
  // Returns whether the policy batch is in the log, and then installs the policy.
  bool poll_policy_batch(MonotonicNs now_ns);
  // Whether timeout_ns has passed since the first call for the current wait.
  bool has_timed_out(MonotonicNs now_ns, MonotonicNs timeout_ns);

  nat::NatState& rows_;
  const std::shared_ptr<const nat::Policy> previous_policy_;  // Also keeps its destruction off the link task.
  nat::NatSettings settings_;
  const std::optional<nat::SettingsVersion> version_;
  nat::FormatLevel format_level_ = 0;
  std::optional<std::vector<nat::StaticMapping>> port_forwards_;
  bool ends_connections_ = false;
  Phase phase_ = Phase::kDerivePolicy;
  std::optional<MonotonicNs> wait_start_ns_;
  nat::StagedRules rules_;  // Empty unless the firewall rules change.
  std::size_t logged_rule_bytes_ = 0;
  LogWriter::PolicyBatch policy_batch_;
  std::optional<MappingRemoval> mapping_removal_;
  std::optional<log::WorkerPause> pause_;
};

}  // namespace ftnat::primary
