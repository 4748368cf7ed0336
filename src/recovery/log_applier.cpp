#include "recovery/log_applier.h"

#include <latch>

#include "base/errors.h"
#include "nat/policy/policy_conflicts.h"
#include "recovery/record_prefetcher.h"

namespace ftnat::recovery {
namespace {

constexpr std::size_t kMaxRoundBytes = std::size_t{32} << 20;
constexpr std::size_t kMinBytesPerThread = std::size_t{64} << 10;
// Waits for another thread before replay concludes that the recorded order has a cycle: many seconds.
constexpr std::uint64_t kMaxWaitCount = 30'000'000;

}  // namespace

bool LogApplier::apply_batches(std::span<const log::BatchView> batches, const ReplayOptions& options) {
  FTNAT_ASSERT(options.thread_count > 0);
  // Threads run apart within a round, so its creations must fit the slots beyond the table's limit.
  const std::size_t spare_slot_count = state_.get_replay_slot_limit() - state_.layout.max_connections;
  const std::size_t max_round_bytes =
      std::min(kMaxRoundBytes, spare_slot_count / 2 * nat::kMinInsertionRecordBytes);
  while (!batches.empty()) {
    std::size_t count = 1;
    if (batches[0].get_header().kind == log::BatchKind::kPolicy) {
      if (!apply_policy_batch(batches[0])) return false;
    } else {
      std::size_t size_bytes = batches[0].get_bytes().size();
      for (; count < batches.size(); ++count) {
        const log::BatchHeader header = batches[count].get_header();
        if (header.kind == log::BatchKind::kPolicy || size_bytes + header.size_bytes > max_round_bytes) break;
        size_bytes += header.size_bytes;
      }
      if (!apply_round(batches.first(count), size_bytes, options)) return false;
    }
    batches = batches.subspan(count);
    compile_staged_rules();
  }
  return true;
}

void LogApplier::compile_policy(log::BatchView batch) {
  const LogPosition position = batch.get_header().position;
  if (std::exchange(compiled_position_, position) == position && compiled_policy_) return;
  compiled_policy_.reset();
  const auto previous = state_.share_policy();
  const nat::RuleCompiler::Result compilation = compile_staged_rules();
  const auto staged_policy = compilation.valid() ? compilation.get() : nullptr;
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
  compiled_policy_->set_batch(position.batch);
  state_.pool.prefault(*compiled_policy_);
}

bool LogApplier::apply_policy_batch(log::BatchView batch) {
  compile_policy(batch);
  const std::shared_ptr<nat::Policy> policy = std::move(compiled_policy_);
  state_.rule_stage.set_rules({});
  if (!policy) return false;
  try {
    nat::check_policy_conflicts(state_, *policy);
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
  const std::size_t thread_count =
      std::min({options.thread_count, lanes_.size(), size_bytes / kMinBytesPerThread + 1});
  has_failed_ = false;
  round_thread_count_ = thread_count;
  std::latch division_latch(static_cast<std::ptrdiff_t>(thread_count));
  run_on_threads(thread_count, options.cpus, [&](std::size_t index) {
    Lane& lane = lanes_[index];
    lane.index = index;
    const std::size_t first = batches.size() * index / thread_count;
    divide_records(lane, batches.subspan(first, batches.size() * (index + 1) / thread_count - first));
    division_latch.arrive_and_wait();
    if (!execute_lane(lane, index == 0 ? SIZE_MAX : options.records_per_yield)) has_failed_ = true;
  });
  for (const Lane& lane : std::span(lanes_).first(thread_count)) {
    for (const auto& output : lane.outputs) record_count_ += output.size();
    for (const Bytes record : lane.rule_records) state_.rule_stage.apply_record(record);
  }
  return !has_failed_;
}

void LogApplier::divide_records(Lane& lane, std::span<const log::BatchView> batches) const {
  lane.outputs.resize(lanes_.size());
  for (auto& output : lane.outputs) output.clear();
  lane.rule_records.clear();
  for (const log::BatchView batch : batches) {
    const BatchIndex batch_index = batch.get_header().position.batch;
    batch.visit_segments([&](Bytes segment) {
      log::visit_records(segment, [&](std::uint8_t type, Bytes bytes) {
        if (type == static_cast<std::uint8_t>(nat::RecordType::kRuleBytes))
          lane.rule_records.push_back(bytes);
        if (!nat::is_state_record(type)) return;
        const auto subscriber =
            load_unaligned<std::uint32_t>(&bytes[offsetof(nat::RowRecordHeader, subscriber)]);
        lane.outputs[reduce_hash(subscriber * 0x9E3779B97F4A7C15ULL, round_thread_count_)].push_back(
            {bytes.data(), batch_index});
      });
    });
  }
}

bool LogApplier::execute_lane(Lane& lane, std::size_t records_per_yield) {
  std::size_t record_count = 0;
  lane.waiting.clear();
  for (const Lane& source : std::span(lanes_).first(round_thread_count_)) {
    for (std::span<const RecordReference> rest = source.outputs[lane.index]; !rest.empty();) {
      const auto group = rest.first(std::min(rest.size(), nat::kPrefetchGroupSize));
      rest = rest.subspan(group.size());
      for (const RecordReference& next : rest.first(std::min(rest.size(), nat::kPrefetchGroupSize))) {
        prefetch_for_read(next.data);
        prefetch_for_read(next.data + nat::kTypicalStateRecordBytes - 1);
      }
      if (!execute_group(lane, group)) return false;
      record_count += group.size();
      if (record_count >= records_per_yield) {
        record_count = 0;
        std::this_thread::yield();
      }
    }
  }
  return execute_waiting_records(lane);
}

bool LogApplier::execute_group(Lane& lane, std::span<const RecordReference> group) {
  std::array<nat::RowRecordView, nat::kPrefetchGroupSize> records;
  for (std::size_t index = 0; index < group.size(); ++index) {
    const std::uint8_t* data = group[index].data;
    // Not const: g++ 12 keeps a const aggregate in memory, where its copy waits for the stores of its fields.
    auto record = nat::RowRecordView::parse(
        {data, load_unaligned<log::RecordHeader>(data).word_count * log::kLogWordBytes});
    if (!record || record->get_header().subscriber >= state_.numbering.get_count()) return false;
    records[index] = *record;
  }
  prefetch_records(state_, std::span(records).first(group.size()), lane.index);
  for (std::size_t index = 0; index < group.size(); ++index) {
    if (group[index].batch != lane.batch && !execute_waiting_records(lane)) return false;
    lane.batch = group[index].batch;
    if (get_readiness(records[index]) != Readiness::kReady) {
      lane.waiting.push_back(records[index]);
    } else if (!apply_record_(state_, records[index], lane.batch, lane.index)) {
      return false;
    }
  }
  return true;
}

// Everything that these records depend on is in their batch or an earlier one.
bool LogApplier::execute_waiting_records(Lane& lane) {
  if (lane.waiting.empty()) return true;
  std::ranges::sort(lane.waiting, {}, [this](nat::RowRecordView record) {
    const nat::RowRecordHeader header = record.get_header();
    return std::pair(header.subscriber,
                     header.subscriber_sequence - state_.subscribers.load(header.subscriber).row.sequence);
  });
  std::vector<std::span<const nat::RowRecordView>> queues;  // One for each subscriber.
  for (auto begin = lane.waiting.begin(), end = begin; begin != lane.waiting.end(); begin = end) {
    while (end != lane.waiting.end() && end->get_header().subscriber == begin->get_header().subscriber) ++end;
    queues.emplace_back(begin, end);
  }
  SpinWait wait;
  for (std::uint64_t wait_count = 0; !queues.empty();) {
    bool has_progressed = false;
    for (auto& queue : queues) {
      for (; !queue.empty(); queue = queue.subspan(1), has_progressed = true) {
        const Readiness readiness = get_readiness(queue.front());
        if (readiness == Readiness::kWaitsForAddress) break;
        if (readiness != Readiness::kReady || !apply_record_(state_, queue.front(), lane.batch, lane.index))
          return false;
      }
    }
    std::erase_if(queues, [](auto queue) { return queue.empty(); });
    if (has_progressed) continue;
    if (has_failed_ || round_thread_count_ == 1 || ++wait_count > kMaxWaitCount) return false;
    wait.pause();
  }
  lane.waiting.clear();
  return true;
}

LogApplier::Readiness LogApplier::get_readiness(nat::RowRecordView record) const {
  const nat::RowRecordHeader header = record.get_header();
  if (state_.subscribers.load(header.subscriber).row.sequence != header.subscriber_sequence)
    return Readiness::kWaitsForSubscriber;
  if (!header.parts.has_pool_access) return Readiness::kReady;
  const nat::PoolAccess access = record.get_pool_access();
  // An unknown address, or a sequence number that has passed, fails when the record runs.
  const auto address_index = state_.get_policy().find_address_index(access.external_address);
  const bool is_early =
      address_index && static_cast<std::int32_t>(access.address_sequence -
                                                 state_.pool.addresses.load(*address_index).row.sequence) > 0;
  return is_early ? Readiness::kWaitsForAddress : Readiness::kReady;
}

}  // namespace ftnat::recovery
