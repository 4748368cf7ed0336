#include "primary/connection_termination.h"

namespace ftnat::primary {
namespace {

// A demotion waits for the running step.
constexpr std::size_t kKeysPerStep = 256;

}  // namespace

std::optional<MonotonicNs> ConnectionTermination::step(MonotonicNs now_ns) {
  const std::size_t end_index = std::min(keys_.size(), next_index_ + kKeysPerStep);
  const bool is_open = writer_.run_operator_inputs(epoch_, [&](nat::Executor& executor, GroupTimeMs now) {
    for (; next_index_ < end_index && executor.get_stream().has_space(nat::kMaxStateRecordBytes);
         ++next_index_) {
      const packet::FlowKey& key = keys_[next_index_];
      const auto subscriber = executor.get_state().find_subscriber(key.local_address);
      if (!subscriber) continue;
      const BatchIndex batch = executor.execute(
          {.type = nat::RecordType::kTermination, .subscriber = *subscriber, .input = {key}, .time_ms = now});
      last_batch_ = std::max(last_batch_, batch);
    }
  });
  if (!is_open) throw NotPrimaryError("the primary changed; some connections may have been ended");
  if (next_index_ == keys_.size()) return std::nullopt;
  const bool is_stream_full = next_index_ < end_index;
  return is_stream_full ? now_ns + kCommitPollIntervalNs : now_ns;
}

}  // namespace ftnat::primary
