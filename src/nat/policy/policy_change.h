// Derives the next policy from new settings, and installs a policy as a batch of the log.
#pragma once

#include "log/sequencer.h"
#include "nat/policy/policy_conflicts.h"

namespace ftnat::nat {

// The policy that follows the state's current one; hash_key is used only if there is none. Addresses and
// subscribers that `settings` no longer has start to drain, and those that have drained are retired. Without
// `recovery`, `version` or port_forwards it keeps the current one. compiled_rules, if not null, has the rules
// of `settings`. The quarantines of removed static mappings begin and end by `now`. Throws InputError.
std::shared_ptr<Policy> derive_policy(const NatState& state, const NatSettings& settings,
                                      const HashKey& hash_key,
                                      std::optional<RecoveryQuarantine> recovery = {},
                                      const Policy* compiled_rules = nullptr,
                                      std::optional<SettingsVersion> version = {}, GroupTimeMs now = 0,
                                      std::optional<std::vector<StaticMapping>> port_forwards = {});

// False for a migrated policy, until the first primary has derived it again with its capacity as the limit.
bool has_logged_limit(const Policy& policy);

// The policy that starts a recovery quarantine at `now`.
std::shared_ptr<Policy> derive_recovery_policy(const NatState& state, GroupTimeMs now,
                                               bool has_unknown_ports = false);

// Whether a draining address has no owned block, no quarantined port and no connection left, so that deriving
// the policy again would retire it.
bool has_drained_address(const NatState& state, const Policy& policy, GroupTimeMs now);

// Appends the policy batch with `body`, the encoding of `policy`, and sets that policy's batch. The sequencer
// has no records. Returns false if the log is full.
bool append_policy_batch(const NatState& state, log::Sequencer& sequencer, log::BatchLog& log,
                         log::BatchHeader header, Policy& policy, Bytes body);
// Follows it, and takes a time that grows with the policy. No writer may run from the start of the first
// until the end of the second.
void install_appended_policy(NatState& state, std::shared_ptr<const Policy> policy);
// Both of them.
bool append_policy(NatState& state, log::Sequencer& sequencer, log::BatchLog& log, log::BatchHeader header,
                   std::shared_ptr<Policy> policy, Bytes body);

}  // namespace ftnat::nat
