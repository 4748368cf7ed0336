#include "primary/settings_change.h"

#include "nat/policy/policy_change.h"
#include "nat/pool/idle_reserver.h"

namespace ftnat::primary {
namespace {

// For space in the stream or in the log. The workers may be paused, so the interval is short.
constexpr MonotonicNs kAppendTimeoutNs = 200 * kMillisecondNs;
constexpr MonotonicNs kPollIntervalNs = 10 * kMicrosecondNs;
// New rules take at most 260 Mbit/s of each peer link, and one step of them is in flight at a time.
constexpr std::size_t kRuleStepBytes = std::size_t{32} << 10;
constexpr MonotonicNs kRuleStepIntervalNs = kMillisecondNs;

constexpr const char* kEpochEndedMessage = "the primary changed; nothing was applied";
constexpr const char* kLogFullMessage = "the log does not accept changes now; nothing was applied";

}  // namespace

SettingsChange::SettingsChange(LogWriter& writer, nat::NatState& rows,
                               std::optional<nat::NatSettings> settings,
                               std::optional<nat::SettingsVersion> version)
    : OperatorChange(writer), rows_(rows), previous_policy_(rows.share_policy()), version_(version) {
  if (previous_policy_ == nullptr) throw NotPrimaryError(kEpochEndedMessage);
  if (version && *version < previous_policy_->get_data().version)
    throw InputError("the shard enforces a newer fleet file; nothing was applied");
  if (settings && settings->max_connections > rows.layout.max_connections)
    throw InputError("nat.max_connections exceeds the primary's table; restart each node with it first");
  settings_ = std::move(settings).value_or(previous_policy_->get_settings());
  if (settings_.firewall_rules == previous_policy_->get_settings().firewall_rules) return;
  rules_.buffer = std::make_shared<std::vector<std::uint8_t>>(nat::encode_rules(settings_.firewall_rules));
  rules_.size_bytes = rules_.buffer->size();
  const std::optional<BatchIndex> last_cut = writer_.stage_rules(epoch_, rules_);
  if (!last_cut) throw NotPrimaryError(kEpochEndedMessage);
  last_batch_ = *last_cut;
  phase_ = Phase::kLogRules;
}

SettingsChange::~SettingsChange() { rows_.rule_stage.remove_rules(rules_); }

void SettingsChange::edit_port_forwards(const PortForwardEdit& edit, bool ends_connections) {
  ends_connections_ = ends_connections;
  std::vector<nat::StaticMapping>& forwards =
      port_forwards_.emplace(previous_policy_->get_data().port_forwards);
  if (!writer_.run_operator_inputs(
          epoch_, [&](nat::Executor& /*executor*/, GroupTimeMs now) { edit(rows_, now, forwards); }))
    throw NotPrimaryError(kEpochEndedMessage);
}

std::optional<MonotonicNs> SettingsChange::step(MonotonicNs now_ns) {
  switch (phase_) {
    case Phase::kLogRules:
      return log_rules(now_ns);
    case Phase::kDerivePolicy:  // After the rules, so that the replicas compile them while this node does.
      derive_policy_batch();
      return enter_phase(Phase::kReleaseBlocks, now_ns);
    case Phase::kReleaseBlocks:
      if (!prepare_indexes()) return now_ns;
      if (!release_conflicting_blocks(now_ns)) break;
      pause_.emplace(rows_.worker_gate);
      return enter_phase(Phase::kPauseWorkers, now_ns);
    case Phase::kPauseWorkers:
      if (!writer_.is_epoch_open(epoch_)) throw NotPrimaryError(kEpochEndedMessage);
      if (!pause_->is_complete()) break;
      return enter_phase(Phase::kSubmitPolicy, now_ns);
    case Phase::kSubmitPolicy:
      if (!release_conflicting_blocks(now_ns)) break;  // The few that the workers have taken since.
      if (start_mapping_removal()) {
        pause_.reset();
        return enter_phase(Phase::kRemoveMappings, now_ns);
      }
      if (!writer_.submit_policy(epoch_, {policy_batch_.policy, std::move(policy_batch_.body)}))
        throw NotPrimaryError(kEpochEndedMessage);
      return enter_phase(Phase::kAwaitPolicy, now_ns);
    case Phase::kAwaitPolicy:
      if (!poll_policy_batch(now_ns)) break;
      pause_.reset();
      if (rules_.buffer) rows_.rule_compiler.discard_rules();
      return std::nullopt;
    case Phase::kRemoveMappings:
      if (const auto next_step_ns = mapping_removal_->step(now_ns)) return next_step_ns;
      return enter_phase(Phase::kReleaseBlocks, now_ns);
  }
  return now_ns + kPollIntervalNs;
}

MonotonicNs SettingsChange::enter_phase(Phase phase, MonotonicNs now_ns) {
  phase_ = phase;
  wait_start_ns_.reset();
  return now_ns;
}

MonotonicNs SettingsChange::log_rules(MonotonicNs now_ns) {
  if (!writer_.is_committed({epoch_, last_batch_})) {
    if (!writer_.is_epoch_open(epoch_)) throw NotPrimaryError(kEpochEndedMessage);
    if (has_timed_out(now_ns, kCommitTimeoutNs))
      throw std::runtime_error("no replica stored the rules; nothing was applied");
    return now_ns + kCommitPollIntervalNs;
  }
  const bool is_open =
      writer_.run_operator_inputs(epoch_, [this](nat::Executor& executor, GroupTimeMs /*now*/) {
        log::Stream& stream = executor.get_stream();
        const std::size_t end_offset = std::min(logged_rule_bytes_ + kRuleStepBytes, rules_.size_bytes);
        while (logged_rule_bytes_ < end_offset && stream.has_space(log::kMaxRecordBytes))
          last_batch_ = stream.append(rules_.build_record(logged_rule_bytes_), 0);
      });
  if (!is_open) throw NotPrimaryError(kEpochEndedMessage);
  if (logged_rule_bytes_ == rules_.size_bytes) return enter_phase(Phase::kDerivePolicy, now_ns);
  wait_start_ns_.reset();
  return now_ns + kRuleStepIntervalNs;
}

void SettingsChange::derive_policy_batch() {
  nat::RuleCompiler& compiler = rows_.rule_compiler;
  const auto compiled =
      rules_.buffer ? compiler.wait_for_result(compiler.compile_rules(rows_.layout, rules_)) : nullptr;
  if (!writer_.is_epoch_open(epoch_)) throw NotPrimaryError(kEpochEndedMessage);
  policy_batch_.policy = nat::derive_policy(rows_, settings_, {}, {}, compiled.get(), version_,
                                            writer_.get_group_time(), port_forwards_);
  if (format_level_ > policy_batch_.policy->get_data().format_level) {
    policy_batch_.policy = policy_batch_.policy->copy_with(
        rows_.layout, [this](nat::PolicyData& data) { data.format_level = format_level_; });
  }
  policy_batch_.policy->inherit_mapping_batches(*previous_policy_);
  rows_.prefault_tables(*policy_batch_.policy);
  policy_batch_.body = nat::encode_policy(
      policy_batch_.policy->get_data(), rules_.buffer ? nat::RuleSource::kStaged : nat::RuleSource::kPrevious,
      rules_.get_bytes());
}

bool SettingsChange::prepare_indexes() {
  bool is_complete = false;
  const bool is_open =
      writer_.run_operator_inputs(epoch_, [&](nat::Executor& /*executor*/, GroupTimeMs /*now*/) {
        is_complete = rows_.bindings.prepare_indexes(*policy_batch_.policy);
      });
  if (!is_open) throw NotPrimaryError(kEpochEndedMessage);
  return is_complete;
}

bool SettingsChange::release_conflicting_blocks(MonotonicNs now_ns) {
  bool is_complete = false;
  const bool is_open = writer_.run_operator_inputs(epoch_, [&](nat::Executor& executor, GroupTimeMs now) {
    is_complete = nat::release_conflicting_spare_blocks(executor, *policy_batch_.policy, now);
  });
  if (!is_open) throw NotPrimaryError(kEpochEndedMessage);
  if (!is_complete && has_timed_out(now_ns, kAppendTimeoutNs)) throw std::runtime_error(kLogFullMessage);
  return is_complete;
}

bool SettingsChange::has_awaited_address(const nat::StaticMapping& mapping) const {
  if (!version_) return false;
  const nat::SettingsVersion& previous = previous_policy_->get_data().version;
  if (version_->file_version == previous.file_version && *version_ > previous) return true;
  // The shard may skip the incomplete settings of this file.
  return std::ranges::none_of(
      previous_policy_->get_settings().external_prefixes,
      [&](const Ipv4Prefix& prefix) { return prefix.contains(mapping.external.address); });
}

bool SettingsChange::start_mapping_removal() {
  if (mapping_removal_) return false;
  const nat::Policy& policy = *policy_batch_.policy;
  std::vector<nat::StaticMapping> displacing_mappings = policy.get_data().added_mappings;
  std::erase_if(displacing_mappings, [this](const nat::StaticMapping& mapping) {
    return !ends_connections_ && !mapping.is_static_address() && !has_awaited_address(mapping);
  });
  writer_.run_operator_inputs(epoch_, [&](nat::Executor& /*executor*/, GroupTimeMs /*now*/) {
    const auto has_rows = std::bind_front(nat::has_inside_endpoint_rows, std::cref(rows_));
    if (std::ranges::none_of(policy.get_data().removed_mappings, has_rows) &&
        std::ranges::none_of(displacing_mappings, has_rows))
      return;
    nat::check_added_mappings(rows_, policy,
                              displacing_mappings);  // A refused change must end no connection.
    mapping_removal_.emplace(writer_, rows_, policy, displacing_mappings);
  });
  return mapping_removal_.has_value();
}

bool SettingsChange::poll_policy_batch(MonotonicNs now_ns) {
  if (!writer_.has_appended_policy() && writer_.is_epoch_open(epoch_) &&
      !has_timed_out(now_ns, kAppendTimeoutNs)) {
    return false;
  }
  last_batch_ = writer_.finish_policy(epoch_, *policy_batch_.policy);
  if (last_batch_ == 0 && !writer_.is_epoch_open(epoch_)) throw NotPrimaryError(kEpochEndedMessage);
  if (last_batch_ == 0) throw std::runtime_error(kLogFullMessage);
  return true;
}

bool SettingsChange::has_timed_out(MonotonicNs now_ns, MonotonicNs timeout_ns) {
  if (!wait_start_ns_) wait_start_ns_ = now_ns;
  return now_ns - *wait_start_ns_ >= timeout_ns;
}

}  // namespace ftnat::primary
