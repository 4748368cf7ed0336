#include "recovery/log_applier.h"

#include "base/errors.h"
#include "nat/policy/policy_conflicts.h"
#include "nat/state/binding_record.h"
#include "recovery/migration/version4_rows.h"
#include "recovery/plain_records.h"
#include "recovery/record_prefetcher.h"
#include "recovery/row_loader.h"

namespace ftnat::recovery {
namespace {

// In a longer round, more records would be deferred.
constexpr std::size_t kMaxBytesPerThread = std::size_t{512} << 10;
constexpr std::size_t kMinBytesPerThread = std::size_t{48} << 10;
constexpr std::size_t kMinBytesPerDivision = std::size_t{96} << 10;
// About two groups of records.
constexpr std::size_t kMinBytesPerLane = std::size_t{12} << 10;
// A thread that starts late then leaves part of its share to the others.
constexpr std::size_t kLanesPerThread = 4;

// Keeps the further elements, and so their memory.
template <class Element>
std::span<Element> get_first_elements(std::vector<Element>& elements, std::size_t count) {
  if (elements.size() < count) elements.resize(count);
  return std::span(elements).first(count);
}

bool has_valid_slot(nat::RowRecordView record, bool has_batch_slots, std::size_t slot_count) {
  const nat::RowRecordHeader& header = record.get_header();
  if (!has_batch_slots || header.parts.connection_change == nat::ConnectionChange::kNone)
    return !header.has_slot && !header.is_connection_event;
  return header.has_slot && record.get_slot_part().slot - 1 < slot_count - 1;
}

void prefetch_first_group(std::span<const LoggedRecord> records) {
  for (const LoggedRecord& record : records.first(std::min(records.size(), nat::kPrefetchGroupSize)))
    record.view.prefetch_bytes(nat::kTypicalStateRecordBytes);
}

// The object that orders a record first: its row, or else its subscriber.
std::uint64_t get_order_key(const LoggedRecord& record) {
  return record.view.is_ordered_by_row() ? std::uint64_t{1} << 32 | record.view.get_slot_part().slot
                                         : record.view.get_header().subscriber;
}

// How many records of that object must precede it.
std::uint32_t count_predecessors(const nat::NatState& state, nat::RowRecordView record) {
  if (record.is_ordered_by_row()) {
    const nat::SlotPart part = record.get_slot_part();
    return static_cast<std::uint16_t>(part.order - state.connections.load(part.slot).row.sequence);
  }
  const nat::RowRecordHeader& header = record.get_header();
  return header.subscriber_sequence - state.subscribers.load(header.subscriber).row.sequence;
}

}  // namespace

bool LogApplier::apply_batches(std::span<const log::BatchView> batches, const ReplayOptions& options) {
  FTNAT_ASSERT(options.thread_count > 0);
  while (!batches.empty()) {
    std::size_t count = 1;
    const log::BatchHeader first = batches[0].get_header();
    if (first.kind == log::BatchKind::kPolicy) {
      if (!apply_policy_batch(batches[0])) return false;
    } else {
      const std::size_t max_round_bytes =
          get_max_round_bytes(first, options.thread_count + options.borrowed_thread_count);
      std::size_t size_bytes = first.size_bytes;
      for (; count < batches.size(); ++count) {
        const log::BatchHeader header = batches[count].get_header();
        // Another primary has other rules, and does not know when the slots were freed before its epoch.
        if (header.kind == log::BatchKind::kPolicy || header.position.epoch != first.position.epoch ||
            size_bytes + header.size_bytes > max_round_bytes)
          break;
        size_bytes += header.size_bytes;
      }
      if (!apply_round(batches.first(count), size_bytes, options)) return false;
    }
    batches = batches.subspan(count);
    compile_staged_rules();
  }
  return true;
}

std::size_t LogApplier::get_max_round_bytes(const log::BatchHeader& header, std::size_t thread_count) const {
  if (header.version > version4::kVersion) return thread_count * kMaxBytesPerThread;
  // Those records have no slots. Threads run apart, so a round's insertions must fit beyond the table's
  // limit.
  const std::size_t spare_slot_count =
      state_.connections.get_slot_count() - 1 - state_.layout.max_connections;
  return std::min(thread_count * kMaxBytesPerThread, spare_slot_count / 2 * nat::kMinInsertionRecordBytes);
}

void LogApplier::compile_policy(log::BatchView batch) {
  const LogPosition position = batch.get_header().position;
  if (std::exchange(compiled_position_, position) == position && compiled_policy_) return;
  compiled_policy_.reset();
  const auto previous = state_.share_policy();
  const nat::RuleCompiler::Result compilation = compile_staged_rules();
  const auto staged_policy =
      compilation.valid() ? state_.rule_compiler.wait_for_result(compilation) : nullptr;
  if (compilation.valid()) state_.rule_compiler.discard_rules();
  auto data = nat::decode_policy(batch.get_body(), previous.get(), state_.rule_stage.get_rules().get_bytes(),
                                 staged_policy.get());
  if (!data) return;
  const nat::Policy* const compiled_policy =
      data->resets_rule_counters && staged_policy ? staged_policy.get() : previous.get();
  try {
    compiled_policy_ = std::make_shared<nat::Policy>(state_.layout, std::move(*data), compiled_policy);
  } catch (const InputError&) {
    return;
  }
  compiled_policy_->set_batch(position.batch, previous.get());
  while (!state_.bindings.prepare_indexes(*compiled_policy_)) {
  }
}

bool LogApplier::apply_policy_batch(log::BatchView batch) {
  compile_policy(batch);
  const std::shared_ptr<nat::Policy> policy = std::move(compiled_policy_);
  if (state_.captures.undo_log.is_recording())
    state_.policy_undo.save_entry({state_.share_policy(), policy, state_.rule_stage.get_rules()});
  state_.rule_stage.set_rules({});
  if (!policy) return false;
  try {
    nat::check_policy_conflicts(state_, *policy);
    state_.pool.vacate_generation(*policy);
    state_.install_policy(policy);
    return true;
  } catch (const InputError&) {
    return false;
  }
}

nat::RuleCompiler::Result LogApplier::compile_staged_rules() {
  const nat::StagedRules rules = state_.rule_stage.get_rules();
  if (!rules.buffer || rules.size_bytes < rules.buffer->size()) return {};
  return state_.rule_compiler.compile_rules(state_.layout, rules);
}

bool LogApplier::apply_round(std::span<const log::BatchView> batches, std::size_t size_bytes,
                             const ReplayOptions& options) {
  if (state_.share_policy() == nullptr) return false;
  const std::size_t thread_count = std::min({options.thread_count + options.borrowed_thread_count,
                                             state_.get_writer_count(), size_bytes / kMinBytesPerThread + 1});
  const auto run_tasks = [&](std::size_t task_count, const ThreadPool::TaskFunction& run_task) {
    const std::size_t own_count = std::min(thread_count, options.thread_count);
    pool_.run_tasks(task_count, own_count, options.cpus, run_task, thread_count - own_count,
                    options.borrowed_cpus);
  };
  const std::size_t lane_count =
      thread_count == 1 && !options.always_divides
          ? 1
          : std::clamp<std::size_t>(
                size_bytes / kMinBytesPerLane, 1,
                (options.always_divides ? state_.get_writer_count() : thread_count) * kLanesPerThread);
  const auto divisions =
      get_first_elements(divisions_, std::min(thread_count, size_bytes / kMinBytesPerDivision + 1));
  const auto lanes = get_first_elements(lanes_, lane_count);
  const log::BatchHeader header = batches[0].get_header();
  may_execute_ = execute_record_ != nullptr && header.get_rules_id() == state_.rules_id;
  last_complete_batch_ = lane_count == 1 ? kMaxBatchIndex : header.position.batch - 1;
  std::atomic<bool> is_valid = true;  // The pool orders all other data.
  run_tasks(divisions.size(), [&](std::size_t index, std::size_t /*thread_index*/) {
    const std::size_t first = batches.size() * index / divisions.size();
    const std::size_t end = batches.size() * (index + 1) / divisions.size();
    if (!divide_records(batches.subspan(first, end - first), lane_count, divisions[index])) is_valid = false;
  });
  if (!is_valid) return false;
  run_tasks(lane_count, [&](std::size_t index, std::size_t writer) {
    lanes[index].waiting.clear();
    lanes[index].deferred.clear();
    lanes[index].deferred_subscribers.clear();
    lanes[index].pending_subscribers = {};
    if (is_valid && !execute_records(join_lane_records(divisions, index, writer), lanes[index], writer))
      is_valid = false;
  });
  for (const Division& division : divisions) {
    for (const RecordList& records : std::span(division.lane_records).first(lane_count))
      record_count_ += records.size();
    for (const Bytes record : division.rule_records) state_.rule_stage.apply_record(record);
  }
  return is_valid && execute_deferred_records(lanes);
}

[[gnu::flatten]] bool LogApplier::divide_records(std::span<const log::BatchView> batches,
                                                 std::size_t lane_count, Division& division) const {
  const auto lane_records = get_first_elements(division.lane_records, lane_count);
  for (RecordList& records : lane_records) records.clear();
  division.rule_records.clear();
  const std::uint32_t subscriber_count = state_.get_numbering().get_count();
  const std::uint32_t numbering_id = state_.get_policy().get_data().slot_numbering_id;
  const std::size_t slot_count = state_.connections.get_slot_count();
  bool is_valid = true;
  for (const log::BatchView batch : batches) {
    const BatchIndex batch_index = batch.get_header().position.batch;
    const bool has_slots = batch.get_header().version > version4::kVersion;
    if (has_slots && batch.get_slot_numbering_id().value_or(numbering_id) != numbering_id) return false;
    batch.visit_segments([&](Bytes segment) {
      log::visit_records(segment, [&](std::uint8_t type, Bytes bytes) {
        if (type == static_cast<std::uint8_t>(nat::RecordType::kRuleBytes))
          division.rule_records.push_back(bytes);
        if (!nat::is_state_record(type)) return;
        // Not const: g++ 12 keeps a const aggregate in memory, where its copy waits for the stores of its
        // fields.
        auto record = nat::RowRecordView::parse(bytes);
        is_valid = is_valid && record && record->get_header().subscriber < subscriber_count &&
                   has_valid_slot(*record, has_slots, slot_count);
        if (!is_valid) return;
        lane_records[reduce_hash(record->get_header().subscriber * 0x9E3779B97F4A7C15ULL, lane_count)]
            .push_back({*record, batch_index});
      });
    });
  }
  return is_valid;
}

// One division has only a few records of each lane, and the cache misses of a short group hardly overlap.
std::span<LoggedRecord> LogApplier::join_lane_records(std::span<Division> divisions, std::size_t lane_index,
                                                      std::size_t writer) {
  if (divisions.size() == 1) return divisions[0].lane_records[lane_index];
  RecordList& joined = joined_records_[writer];
  joined.clear();
  for (const Division& division : divisions) prefetch_for_read(&division.lane_records[lane_index]);
  for (const Division& division : divisions) {
    const RecordList& records = division.lane_records[lane_index];
    for (std::size_t index = 0; index < records.size(); index += kCacheLineBytes / sizeof(LoggedRecord))
      prefetch_for_read(&records[index]);
  }
  for (const Division& division : divisions) {
    const RecordList& records = division.lane_records[lane_index];
    joined.insert(joined.end(), records.begin(), records.end());
  }
  return joined;
}

bool LogApplier::execute_records(std::span<LoggedRecord> records, Lane& lane, std::size_t writer) {
  prefetch_first_group(records);
  while (!records.empty()) {
    const RecordGroup group(records.first(std::min(records.size(), nat::kPrefetchGroupSize)),
                            lane.pending_subscribers);
    records = records.subspan(group.records.size());
    prefetch_first_group(records);
    if (!execute_group(group, lane, writer)) return false;
  }
  return execute_waiting_records(lane, writer);
}

bool LogApplier::execute_group(const RecordGroup& group, Lane& lane, std::size_t writer) {
  lane.group_count = (lane.group_count + 1) % execution_interval_;
  const bool is_executed = may_execute_ && lane.group_count == 0;
  prefetch_records(state_, group, is_executed);
  RecordSet remaining = group.all;
  if (!is_executed) {
    const BatchIndex first_batch = lane.waiting.empty() ? group.records[0].batch : lane.waiting[0].batch;
    remaining &= ~store_plain_records(state_, group, std::min(last_complete_batch_, first_batch - 1), writer);
  }
  const RecordFunction apply_record = is_executed ? execute_record_ : load_row_record;
  for (; remaining != 0; remaining &= remaining - 1) {
    const LoggedRecord& record = group.records[std::countr_zero(remaining)];
    const std::uint32_t subscriber = record.view.get_header().subscriber;
    if (!lane.waiting.empty() && lane.waiting[0].batch != record.batch &&
        !execute_waiting_records(lane, writer))
      return false;
    if (!lane.deferred_subscribers.empty() && lane.deferred_subscribers.contains(subscriber)) [[unlikely]] {
      lane.deferred.push_back(record);
    } else if (!is_ready(record)) {
      lane.waiting.push_back(record);
      lane.pending_subscribers.insert(subscriber);
    } else if (!apply_record(state_, record, writer)) {
      return false;
    }
  }
  return lane.waiting.empty() || lane.waiting[0].batch == group.records.back().batch ||
         execute_waiting_records(lane, writer);
}

// Everything that these records depend on is in their batch or an earlier one.
bool LogApplier::execute_waiting_records(Lane& lane, std::size_t writer) {
  if (lane.waiting.empty()) return true;
  const RecordFunction apply_record =
      may_execute_ && execution_interval_ == 1 ? execute_record_ : load_row_record;
  // Another lane may change a slot meanwhile, so the rows are read before the sort.
  std::vector<std::pair<std::pair<std::uint64_t, std::uint32_t>, LoggedRecord>> ranked;
  for (const LoggedRecord& record : lane.waiting)
    ranked.push_back({{get_order_key(record), count_predecessors(state_, record.view)}, record});
  std::ranges::sort(ranked, {}, [](const auto& element) { return element.first; });
  std::ranges::transform(ranked, lane.waiting.begin(), [](const auto& element) { return element.second; });
  std::vector<std::span<const LoggedRecord>> queues;  // One for each order key.
  for (auto begin = lane.waiting.begin(), end = begin; begin != lane.waiting.end(); begin = end) {
    while (end != lane.waiting.end() && get_order_key(*end) == get_order_key(*begin)) ++end;
    queues.emplace_back(begin, end);
  }
  for (bool has_progressed = true; std::exchange(has_progressed, false);) {
    for (auto& queue : queues) {
      for (; !queue.empty() && is_ready(queue[0]); queue = queue.subspan(1), has_progressed = true) {
        if (!apply_record(state_, queue[0], writer)) return false;
      }
    }
    std::erase_if(queues, [](auto queue) { return queue.empty(); });
  }
  for (const auto queue : queues) {
    lane.deferred.insert(lane.deferred.end(), queue.begin(), queue.end());
    for (const LoggedRecord& record : queue)
      lane.deferred_subscribers.insert(record.view.get_header().subscriber);
  }
  lane.waiting.clear();
  if (lane.deferred.empty()) lane.pending_subscribers = {};
  return true;
}

// A record that is deferred again contradicts the recorded order.
bool LogApplier::execute_deferred_records(std::span<Lane> lanes) {
  std::vector<LoggedRecord> records;
  for (const Lane& lane : lanes) records.insert(records.end(), lane.deferred.begin(), lane.deferred.end());
  if (records.empty()) return true;
  // The records of a batch keep the order of the log, which is mostly the recorded one.
  std::ranges::sort(records, {}, [](const LoggedRecord& record) {
    return std::pair(record.batch.get_value(), record.view.get_bytes().data());
  });
  Lane lane;
  last_complete_batch_ = kMaxBatchIndex;  // One lane completes the batches in order.
  return execute_records(records, lane, 0) && lane.deferred.empty();
}

bool LogApplier::is_slot_ready(const LoggedRecord& logged) const {
  return logged.view.get_header().parts.connection_change == nat::ConnectionChange::kInsert
             ? is_slot_reusable(logged, last_complete_batch_)
             : logged.view.follows_row(state_.connections.load(logged.view.get_slot_part().slot).row);
}

bool LogApplier::is_ready(const LoggedRecord& logged) const {
  if (logged.view.get_header().has_slot && !is_slot_ready(logged)) return false;
  const nat::RowRecordView record = logged.view;
  const nat::RowRecordHeader& header = record.get_header();
  if (record.is_ordered_by_row()) return true;
  if (state_.subscribers.load(header.subscriber).row.sequence != header.subscriber_sequence) return false;
  if (!header.parts.has_pool_access) return header.has_slot || nat::is_binding_slot_ready(state_, record);
  const nat::PoolAccess access = record.get_pool_access();
  // An unknown address, or a sequence number that has passed, fails when the record runs.
  const auto address_index = state_.get_policy().find_address_index(access.external_address);
  return !address_index ||
         static_cast<std::int32_t>(access.address_sequence -
                                   state_.pool.addresses.load(*address_index).row.sequence) <= 0;
}

}  // namespace ftnat::recovery
