#include "recovery/snapshot_diff.h"

namespace ftnat::recovery {
namespace {

// Each takes about 2 ms.
constexpr std::size_t kChangesPerThreadAndStep = 8192;
constexpr std::size_t kCounterChunksPerThreadAndStep = 32;

constexpr std::array<std::uint8_t, log::kMaxRowBytes> kUnusedRow{};

}  // namespace

// Relaxed: the threads are joined before the result is read.
class SnapshotDiff::SlotSet {
 public:
  explicit SlotSet(std::size_t slot_count) : words_(slot_count / kWordBits + 1) {}
  // Returns false if the slot was present.
  bool insert(std::uint32_t slot) {
    return (words_[slot / kWordBits].fetch_or(get_bit(slot), std::memory_order_relaxed) & get_bit(slot)) == 0;
  }
  [[nodiscard]] bool contains(std::uint32_t slot) const {
    return (words_[slot / kWordBits].load(std::memory_order_relaxed) & get_bit(slot)) != 0;
  }

 private:
  static constexpr std::uint32_t kWordBits = 64;
  static std::uint64_t get_bit(std::uint32_t slot) { return std::uint64_t{1} << (slot % kWordBits); }

  LargeArray<std::atomic<std::uint64_t>> words_;
};

void SnapshotDiff::compute(Bytes snapshot, std::size_t thread_count) {
  info_ = read_snapshot_info(state_, snapshot);
  policy_.reset();
  if (const auto policy = state_.share_policy();
      !policy || policy->get_batch() != info_.policy_batch ||
      policy->get_data().slot_numbering_id != info_.slot_numbering_id) {
    policy_ = read_snapshot_policy(state_, snapshot);
    if (policy_->get_address_count() < state_.pool.get_address_count()) throw describe_invalid_chunk(0);
    state_.extend_tables(*policy_);
    state_.prefault_tables(*policy_);
  }
  staged_rules_ = read_staged_rules(snapshot);
  counter_payloads_.clear();
  SlotSets seen_slots;
  for (const nat::TableIndex table_index : nat::kLinkOrder) {
    changes_[table_index].clear();
    state_.visit_table(table_index, [&](const auto& table, std::uint32_t) {
      seen_slots[table_index] = std::make_unique<SlotSet>(table.get_slot_count());
    });
  }
  read_row_chunks(snapshot, thread_count, {},
                  [&](Bytes payload) { return compare_chunk(payload, seen_slots); });
  if (info_.base_batch == 0) find_absent_rows(seen_slots);
}

bool SnapshotDiff::compare_chunk(Bytes payload, const SlotSets& seen_slots) {
  ChangeLists changes;
  PrefetchList list;
  bool has_counters = false;
  const auto collect_entry = [&]<class Table>(std::uint8_t table_index, const Table& table, std::uint32_t,
                                              std::uint32_t slot, const std::uint8_t* row) {
    if (slot >= table.get_slot_count()) return false;
    if (table_index == nat::kCounterTable) {
      has_counters = true;
    } else if (seen_slots[table_index]->insert(slot)) {  // An entry may appear twice.
      changes[table_index].push_back({slot, row});
      list.add_read(table.locate(slot));
    }
    return true;
  };
  if (!visit_entries(state_, payload, collect_entry)) return false;
  list.issue();
  for (const nat::TableIndex table_index : nat::kLinkOrder) {
    state_.visit_table(table_index, [&]<class Table>(const Table& table, std::uint32_t) {
      if constexpr (!std::same_as<Table, nat::CounterTable>) {
        std::erase_if(changes[table_index], [&](const Change& change) {
          const auto row = table.load(change.slot).row;
          return std::memcmp(&row, change.row, sizeof row) == 0;
        });
      }
    });
  }
  const std::lock_guard guard(mutex_);
  for (const nat::TableIndex table_index : nat::kLinkOrder)
    std::ranges::copy(changes[table_index], std::back_inserter(changes_[table_index]));
  if (has_counters) counter_payloads_.push_back(payload);
  return true;
}

// A full snapshot leaves out the unused rows.
void SnapshotDiff::find_absent_rows(const SlotSets& seen_slots) {
  for (const nat::TableIndex table_index : nat::kLinkOrder) {
    state_.visit_table(table_index, [&]<class Table>(const Table& table, std::uint32_t end_slot) {
      if constexpr (!std::same_as<Table, nat::CounterTable>) {
        for (std::uint32_t slot = 0; slot < end_slot; ++slot) {
          if (!seen_slots[table_index]->contains(slot) && !log::is_unused_row(table.load(slot).row))
            changes_[table_index].push_back({slot, kUnusedRow.data()});
        }
      }
    });
  }
}

std::size_t SnapshotDiff::count_changes() const {
  std::size_t count = 0;
  for (const auto& changes : changes_) count += changes.size();
  return count;
}

void SnapshotDiff::link_policy(const log::BatchLog& log, BatchIndex state_batch) try {
  if (!policy_ || policy_->get_batch() <= state_batch) return;
  std::shared_ptr<const nat::Policy> previous = state_.share_policy();
  for (BatchIndex index = state_batch + 1; index < policy_->get_batch(); ++index) {
    const log::BatchView batch = log.get_batch(index);
    if (batch.get_header().kind != log::BatchKind::kPolicy) continue;
    auto data = nat::decode_policy_without_rules(batch.get_body());
    if (!data) return;
    auto skipped_policy = std::make_shared<nat::Policy>(state_.layout, std::move(*data));
    skipped_policy->set_batch(index, previous.get());
    previous = std::move(skipped_policy);
  }
  policy_->set_batch(policy_->get_batch(), previous.get());
} catch (const InputError&) {
  return;  // The replaced policies stay unknown, which only makes packets wait.
}

bool SnapshotDiff::apply(const StepCallback& start_step) {
  for (std::size_t index = nat::kLinkOrder.size(); index-- > 0;) {
    if (!unlink_table(nat::kLinkOrder[index], start_step)) return false;
  }
  if (policy_) state_.install_policy(policy_);
  state_.rule_stage.set_rules(std::move(staged_rules_));
  state_.slots.extend_to(info_.connection_end_slot);
  state_.bindings.snapshot_batch.set(info_.position.batch);
  for (const nat::TableIndex table_index : nat::kLinkOrder) {
    if (!link_table(table_index, start_step)) return false;
  }
  restore_counters(start_step);
  return true;
}

template <class Table, class Process>
bool SnapshotDiff::process_changes(Table& table, std::span<const Change> changes, bool prefetches_before,
                                   const StepCallback& start_step, Process process) {
  using Row = typename Table::RowType;
  constexpr std::size_t kRowPrefetchDistance = 32;
  const auto prefetch_change = [&](std::size_t index, PrefetchList& list) {
    prefetch_for_write(
        table.locate(changes[std::min(index + kRowPrefetchDistance, changes.size() - 1)].slot));
    if constexpr (nat::LinkedTable<Table>) {
      const Row before = table.load(changes[index].slot).row;
      const auto after = load_unaligned<Row>(changes[index].row);
      nat::add_row_prefetches(state_, prefetches_before ? before : after, prefetches_before ? after : before,
                              list);
    }
  };
  const auto process_change = [&](std::size_t index, std::size_t thread_index) {
    const Change& change = changes[index];
    return process(change.slot, table.load(change.slot).row, load_unaligned<Row>(change.row), thread_index);
  };
  for (std::size_t begin = 0, end = 0; begin < changes.size(); begin = end) {
    const ReplayOptions& options = start_step();
    const std::size_t thread_count = std::min(options.thread_count, state_.get_writer_count());
    end = std::min(changes.size(), begin + thread_count * kChangesPerThreadAndStep);
    if (!nat::process_in_parallel(begin, end, thread_count, options.cpus, prefetch_change, process_change))
      return false;
  }
  return true;
}

bool SnapshotDiff::unlink_table(nat::TableIndex table_index, const StepCallback& start_step) {
  bool is_valid = true;
  state_.visit_table(table_index, [&]<class Table>(Table& table, std::uint32_t) {
    if constexpr (nat::LinkedTable<Table>) {
      is_valid =
          process_changes(table, changes_[table_index], true, start_step,
                          [this](std::uint32_t slot, const auto& before, const auto& after, std::size_t) {
                            return nat::unlink_row(state_, slot, before, after);
                          });
    }
  });
  return is_valid;
}

bool SnapshotDiff::link_table(nat::TableIndex table_index, const StepCallback& start_step) {
  bool is_valid = true;
  state_.visit_table(table_index, [&]<class Table>(Table& table, std::uint32_t end_slot) {
    if constexpr (!std::same_as<Table, nat::CounterTable>) {
      const auto store_row = [&](std::uint32_t slot, [[maybe_unused]] const auto& before, const auto& after,
                                 std::size_t writer) {
        if (slot >= end_slot) return false;
        table.store(slot, after, info_.position.batch, writer);
        if constexpr (std::same_as<Table, nat::ConnectionTable>) {
          const bool is_used = after.protocol != packet::Protocol::kNone;
          if (is_used != (before.protocol != packet::Protocol::kNone))
            state_.slots.record_change(writer, slot, is_used);
        }
        if constexpr (nat::LinkedTable<Table>) return nat::link_row(state_, slot, before, after);
        return true;
      };
      is_valid = process_changes(table, changes_[table_index], false, start_step, store_row);
    }
  });
  return is_valid;
}

void SnapshotDiff::restore_counters(const StepCallback& start_step) {
  nat::CounterTable& counters = state_.counters;
  counters.copy_cuts_before(info_.position.batch);
  counters.reset_rule_counters();  // A snapshot leaves out the counters that are zero.
  const auto restore_counter = [&](std::uint8_t table_index, const auto&, std::uint32_t, std::uint32_t slot,
                                   const std::uint8_t* row) {
    if (table_index == nat::kCounterTable) counters.restore(slot, load_unaligned<nat::CounterRow>(row));
    return true;
  };
  for (std::span<const Bytes> rest = counter_payloads_; !rest.empty();) {
    const ReplayOptions& options = start_step();
    const auto step =
        rest.first(std::min(rest.size(), options.thread_count * kCounterChunksPerThreadAndStep));
    rest = rest.subspan(step.size());
    std::atomic<std::size_t> next_index = 0;
    run_on_threads(std::min(options.thread_count, step.size()), options.cpus, [&](std::size_t) {
      for (std::size_t index = 0; (index = next_index++) < step.size();)
        visit_entries(state_, step[index], restore_counter);
    });
  }
}

}  // namespace ftnat::recovery
