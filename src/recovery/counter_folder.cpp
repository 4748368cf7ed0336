#include "recovery/counter_folder.h"

namespace ftnat {
namespace {

constexpr std::size_t kPrefetchDistance = 48;

}  // namespace

void CounterFolder::fold(std::span<const BatchView> batches) {
  for (const BatchView batch : batches) {
    const BatchHeader header = batch.get_header();
    if (header.kind == BatchKind::kBarrier) fold_barrier(batch);
    batch.visit_segments([&](Bytes segment) {
      visit_records(segment, [&](std::uint8_t type, Bytes record) {
        if (type == static_cast<std::uint8_t>(RecordType::kTraffic))
          collect_additions(record, header.position.batch);
      });
    });
  }
  apply_additions();
}

void CounterFolder::collect_additions(Bytes record, BatchIndex batch) {
  const std::size_t entry_count =
      std::min<std::size_t>(load_unaligned<TrafficHeader>(record.data()).entry_count,
                            (record.size() - sizeof(TrafficHeader)) / kTrafficEntryBytes);
  const std::uint8_t* entry = record.data() + sizeof(TrafficHeader);
  const std::size_t counter_count = state_.counters.get_slot_count();
  std::size_t count = addition_count_;
  for (std::size_t index = 0; index < entry_count; ++index, entry += kTrafficEntryBytes) {
    const auto counter = load_unaligned<std::uint32_t>(entry);
    additions_[count] = {counter, load_unaligned<std::uint16_t>(entry + sizeof counter), batch};
    count += counter < counter_count ? 1 : 0;
  }
  addition_count_ = count;
  if (addition_count_ >= kAdditionsPerPass) apply_additions();
}

void CounterFolder::apply_additions() {
  const auto additions = std::span(additions_).first(std::exchange(addition_count_, 0));
  for (std::size_t index = 0; index < additions.size() + kPrefetchDistance; ++index) {
    if (index < additions.size()) state_.counters.prefetch_slot(additions[index].counter);
    if (index < kPrefetchDistance) continue;
    const auto [counter, byte_count, batch] = additions[index - kPrefetchDistance];
    const CounterRow row = state_.counters.load(counter).row;
    state_.counters.store(counter, {row.packet_count + 1, row.byte_count + byte_count}, batch, writer_);
  }
}

void CounterFolder::fold_barrier(BatchView batch) {
  apply_additions();
  const auto policy = decode_policy(batch.get_body());
  if (!policy || !policy->resets_rule_counters) return;
  for (std::uint32_t rule = 0; rule < kMaxFirewallRuleCount; ++rule) {
    if (state_.counters.get_batch(rule) != 0)
      state_.counters.store(rule, {}, batch.get_header().position.batch, writer_);
  }
}

}  // namespace ftnat
