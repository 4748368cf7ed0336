#include "recovery/counter_folder.h"

#include "nat/policy/policy.h"
#include "nat/records.h"

namespace ftnat::recovery {
namespace {

// Collects entries across records, which may be short, so that their prefetches overlap.
template <int kSign>
class AdditionBuffer {
 public:
  explicit AdditionBuffer(nat::CounterTable& counters) : counters_(counters) {}

  void collect_batch(log::BatchView batch) {
    batch.visit_segments([&](Bytes segment) {
      log::visit_records(segment, [&](std::uint8_t type, Bytes record) {
        if (type == static_cast<std::uint8_t>(nat::RecordType::kTraffic)) collect_record(record);
      });
    });
  }

  void collect_record(Bytes record) {
    const std::size_t entry_count =
        std::min<std::size_t>(load_unaligned<nat::TrafficHeader>(record.data()).entry_count,
                              (record.size() - sizeof(nat::TrafficHeader)) / nat::kTrafficEntryBytes);
    const std::uint8_t* entry = record.data() + sizeof(nat::TrafficHeader);
    const std::size_t counter_count = counters_.get_slot_count();
    std::size_t count = count_;
    for (std::size_t index = 0; index < entry_count; ++index, entry += nat::kTrafficEntryBytes) {
      const auto counter = load_unaligned<std::uint32_t>(entry);
      additions_[count] = {counter, load_unaligned<std::uint16_t>(entry + sizeof counter)};
      count += counter < counter_count ? 1 : 0;
    }
    count_ = count;
    if (count_ >= kAdditionsPerPass) apply_additions();
  }

  void apply_additions() {
    const auto additions = std::span(additions_).first(std::exchange(count_, 0));
    for (const Addition& addition : additions) prefetch_for_write(counters_.locate(addition.counter));
    for (const Addition& addition : additions) counters_.add(addition.counter, addition.byte_count, kSign);
  }

 private:
  static constexpr std::size_t kAdditionsPerPass = 256;
  struct Addition {
    std::uint32_t counter;
    std::uint32_t byte_count;
  };

  nat::CounterTable& counters_;
  std::size_t count_ = 0;
  std::array<Addition, kAdditionsPerPass + nat::kMaxTrafficEntryCount> additions_;
};

bool resets_rule_counters(log::BatchView batch) {
  if (batch.get_header().kind != log::BatchKind::kPolicy) return false;
  const auto policy = nat::decode_policy_differences(batch.get_body());
  return policy && policy->resets_rule_counters;
}

}  // namespace

void fold_counters(nat::CounterTable& counters, std::span<const log::BatchView> batches) {
  AdditionBuffer<1> buffer(counters);
  for (const log::BatchView batch : batches) {
    const log::BatchHeader header = batch.get_header();
    if (counters.has_cut_before(header.position.batch)) {
      buffer.apply_additions();
      counters.copy_cuts_before(header.position.batch);
    }
    if (resets_rule_counters(batch)) {
      buffer.apply_additions();
      counters.reset_rule_counters();
    }
    buffer.collect_batch(batch);
  }
  buffer.apply_additions();
}

void unfold_counters(nat::CounterTable& counters, std::span<const log::BatchView> batches) {
  AdditionBuffer<-1> buffer(counters);
  for (std::size_t index = batches.size(); index-- > 0;) {
    buffer.collect_batch(batches[index]);
    if (!resets_rule_counters(batches[index])) continue;
    buffer.apply_additions();
    counters.undo_rule_reset();
  }
  buffer.apply_additions();
}

}  // namespace ftnat::recovery
