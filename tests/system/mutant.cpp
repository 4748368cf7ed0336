// Linked with the whole program, this gives an ftnat with the defect named in FTNAT_MUTATION: a mutation of
// base/mutation.h, or one of the decorators below. The linker's --wrap routes the product's calls to them.
#include <cstdlib>

#include "base/mutation.h"
#include "bench/faults/forwarding_port.h"
#include "nat/records.h"
#include "node/run_node.h"
#include "recovery/counter_folder.h"
#include "recovery/replayer.h"

namespace ftnat {
namespace {

constexpr std::uint64_t kDroppedPacketInterval = 100;
constexpr std::uint64_t kSkippedRecordInterval = 10'000;
constexpr std::uint64_t kUncountedBatchInterval = 20;

class LossyQueue final : public bench::ForwardingQueue {
 public:
  LossyQueue(port::PortQueue& queue, std::size_t /*worker_index*/) : ForwardingQueue(queue) {}

  std::size_t receive(std::span<Frame> frames) override {
    std::size_t kept_count = 0;
    for (const Frame frame : frames.first(ForwardingQueue::receive(frames))) {
      if (++received_count_ % kDroppedPacketInterval == 0) {
        release({&frame, 1});
      } else {
        frames[kept_count++] = frame;
      }
    }
    return kept_count;
  }

 private:
  std::uint64_t received_count_ = 0;
};

// A copy of `batch` in which every kSkippedRecordInterval-th state record has a type that replay ignores.
std::vector<std::uint8_t> hide_records(log::BatchView batch) {
  static std::atomic<std::uint64_t> record_count;
  const Bytes bytes = batch.get_bytes();
  std::vector<std::uint8_t> copy(bytes.begin(), bytes.end());
  batch.visit_segments([&](Bytes segment) {
    log::visit_records(segment, [&](std::uint8_t type, Bytes record) {
      if (nat::is_state_record(type) && ++record_count % kSkippedRecordInterval == 0)
        copy[record.data() - bytes.data()] = static_cast<std::uint8_t>(nat::RecordType::kNotice);
    });
  });
  return copy;
}

}  // namespace

bool is_mutation_enabled(std::string_view name) {
  static const char* const enabled_name = std::getenv("FTNAT_MUTATION");
  return enabled_name != nullptr && name == enabled_name;
}

// CMakeLists.txt defines the three symbols.
decltype(node::run_node) run_real_node asm("__real_" RUN_NODE_SYMBOL);
decltype(node::run_node) run_mutant_node asm("__wrap_" RUN_NODE_SYMBOL);
decltype(recovery::fold_counters) fold_real_counters asm("__real_" FOLD_COUNTERS_SYMBOL);
decltype(recovery::fold_counters) fold_mutant_counters asm("__wrap_" FOLD_COUNTERS_SYMBOL);
using ReplayFunction = bool(recovery::Replayer*, std::span<const log::BatchView>,
                            const recovery::ReplayOptions&);
ReplayFunction run_real_replay asm("__real_" REPLAY_SYMBOL);
ReplayFunction run_mutant_replay asm("__wrap_" REPLAY_SYMBOL);

void run_mutant_node(const config::Config& config, NodeIndex self, const node::NodeOptions& options) {
  if (!is_mutation_enabled("drop_packets")) return run_real_node(config, self, options);
  node::NodeOptions lossy_options = options;
  lossy_options.wrap_port = [&](port::TrafficPort port) {
    if (options.wrap_port) port = options.wrap_port(std::move(port));
    port.queues =
        std::make_shared<bench::DecoratedQueueSet<LossyQueue>>(port.queues, config.datapath.worker_count);
    return port;
  };
  run_real_node(config, self, lossy_options);
}

void fold_mutant_counters(nat::CounterTable& counters, std::span<const log::BatchView> batches) {
  std::vector<log::BatchView> kept_batches(batches.begin(), batches.end());
  std::erase_if(kept_batches, [](log::BatchView batch) {
    return is_mutation_enabled("lose_counts") &&
           batch.get_header().position.batch % kUncountedBatchInterval == 0;
  });
  fold_real_counters(counters, kept_batches);
}

bool run_mutant_replay(recovery::Replayer* replayer, std::span<const log::BatchView> batches,
                       const recovery::ReplayOptions& options) {
  if (!is_mutation_enabled("skip_records")) return run_real_replay(replayer, batches, options);
  std::vector<std::vector<std::uint8_t>> copies;
  std::vector<log::BatchView> views;
  for (const log::BatchView batch : batches)
    views.emplace_back(copies.emplace_back(hide_records(batch)).data());
  return run_real_replay(replayer, views, options);
}

}  // namespace ftnat
