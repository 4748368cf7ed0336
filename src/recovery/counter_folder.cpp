#include "recovery/counter_folder.h"

#include "nat/policy/policy.h"
#include "nat/records.h"

namespace ftnat::recovery {
namespace {

// Calls visit(Bytes entries) for each traffic record.
template <class Visitor>
void visit_traffic(log::BatchView batch, const nat::RecordIndex& index, Visitor visit) {
  index.visit_side_records(batch, [&](std::uint8_t type, Bytes record) {
    if (type != static_cast<std::uint8_t>(nat::RecordType::kTraffic)) return;
    const Bytes entries = record.subspan(sizeof(nat::TrafficHeader));
    const std::size_t entry_count = load_unaligned<nat::TrafficHeader>(record.data()).entry_count;
    visit(entries.first(std::min(entries.size(), entry_count * nat::kTrafficEntryBytes)));
  });
}

bool resets_rule_counters(log::BatchView batch) {
  if (batch.get_header().kind != log::BatchKind::kPolicy) return false;
  const auto policy = nat::decode_policy_differences(batch.get_body());
  return policy && policy->resets_rule_counters;
}

}  // namespace

void fold_counters(nat::CounterTable& counters, std::span<const log::BatchView> batches,
                   const nat::RecordIndex& index) {
  for (const log::BatchView batch : batches) {
    const log::BatchHeader header = batch.get_header();
    if (counters.has_cut_before(header.position.batch)) counters.copy_cuts_before(header.position.batch);
    if (resets_rule_counters(batch)) counters.reset_rule_counters();
    visit_traffic(batch, index, [&](Bytes entries) { counters.add_entries(entries); });
  }
}

void unfold_counters(nat::CounterTable& counters, std::span<const log::BatchView> batches) {
  for (std::size_t index = batches.size(); index-- > 0;) {
    visit_traffic(batches[index], {}, [&](Bytes entries) { counters.subtract_entries(entries); });
    if (resets_rule_counters(batches[index])) counters.undo_rule_reset();
  }
}

}  // namespace ftnat::recovery
