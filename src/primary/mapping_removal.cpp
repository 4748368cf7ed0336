#include "primary/mapping_removal.h"

#include "nat/policy/policy_conflicts.h"

namespace ftnat::primary {
namespace {

// A demotion waits for the running step.
constexpr std::uint32_t kSlotsPerStep = 2048;
constexpr MonotonicNs kRemovalPollIntervalNs = 10 * kMillisecondNs;
// The sweeper needs under 3 s, unless nothing commits or it has millions of other rows to remove.
constexpr MonotonicNs kRemovalTimeoutNs = 20 * kSecondNs;

}  // namespace

MappingRemoval::MappingRemoval(LogWriter& writer, nat::NatState& rows, const nat::Policy& policy,
                               const std::vector<nat::StaticMapping>& displacing_mappings)
    : OperatorChange(writer),
      rows_(rows),
      mappings_(policy.get_data().removed_mappings),
      end_slot_(rows.get_connection_end_slot()) {
  nat::ClosedMappings::Lists lists{mappings_, policy.get_data().added_mappings, displacing_mappings};
  for (const nat::StaticMapping& mapping : lists.added)
    lists.added_blocks.push_back(policy.find_blocks(mapping));
  rows_.closed_mappings.close_mappings(std::move(lists));
  mappings_.insert(mappings_.end(), displacing_mappings.begin(), displacing_mappings.end());
}

std::optional<MonotonicNs> MappingRemoval::step(MonotonicNs now_ns) {
  bool has_advanced = false;
  const bool is_open = writer_.run_operator_inputs(epoch_, [&](nat::Executor& executor, GroupTimeMs now_ms) {
    has_advanced = next_slot_ < end_slot_ ? end_connections(executor, now_ms) : skip_empty_mappings();
  });
  if (!is_open) {
    throw NotPrimaryError(
        "the primary changed; nothing was applied, but connections of the removed static mappings may have "
        "been ended");
  }
  if (empty_mapping_count_ == mappings_.size()) return std::nullopt;
  if (has_advanced || !progress_ns_) progress_ns_ = now_ns;
  if (now_ns - *progress_ns_ >= kRemovalTimeoutNs) {
    throw std::runtime_error(
        "the connections of the removed static mappings are being ended, but their table entries were not "
        "freed in time; nothing else was applied, so see `ftnat status` and repeat the command");
  }
  return has_advanced ? now_ns : now_ns + kRemovalPollIntervalNs;
}

bool MappingRemoval::end_connections(nat::Executor& executor, GroupTimeMs now_ms) {
  const std::uint32_t first_slot = next_slot_;
  for (; next_slot_ < std::min(end_slot_, first_slot + kSlotsPerStep) &&
         executor.get_stream().has_space(nat::kMaxStateRecordBytes);
       ++next_slot_) {
    const nat::Connection row = rows_.connections.load(next_slot_).row;
    if (!rows_.closed_mappings.has_mapping_of(row)) continue;
    executor.execute({.type = nat::RecordType::kTermination,
                      .subscriber = row.subscriber,
                      .input = {row.get_key(Side::kInside)},
                      .predicted_slot = next_slot_,
                      .time_ms = now_ms});
  }
  return next_slot_ != first_slot;
}

bool MappingRemoval::skip_empty_mappings() {
  const std::size_t first_count = empty_mapping_count_;
  while (empty_mapping_count_ < std::min(mappings_.size(), first_count + kSlotsPerStep) &&
         !nat::has_inside_endpoint_rows(rows_, mappings_[empty_mapping_count_]))
    ++empty_mapping_count_;
  return empty_mapping_count_ != first_count;
}

}  // namespace ftnat::primary
