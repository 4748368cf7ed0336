#include "primary/connection_termination.h"

#include "nat/translate/host_binder.h"

namespace ftnat::primary {
namespace {

// A demotion waits for the running step.
constexpr std::size_t kKeysPerStep = 256;

// Returns a batch from which on the connection is not live. The stream has space for a record.
BatchIndex terminate_connection(nat::Executor& executor, ConnectionKey key, GroupTimeMs now_ms) {
  const nat::NatState& state = executor.get_state();
  nat::HostPin pin;
  if (nat::is_host_id(key.flow.local_address)) {
    pin = nat::HostPin(state.bindings, key.host);
    if (!pin) return nat::get_last_binding_batch(state.bindings);
    key.flow.local_address = pin.get_id();
  }
  const auto subscriber = state.find_subscriber(key.flow.local_address);
  if (!subscriber) return state.get_policy().get_batch();
  const BatchIndex batch = executor.execute({.type = nat::RecordType::kTermination,
                                             .subscriber = *subscriber,
                                             .input = {key.flow},
                                             .time_ms = now_ms});
  if (batch != 0) return batch;
  // The batch that has ended or removed the row may not be durable yet.
  const auto [slot, version] = state.find_connection(key.flow);
  return std::max(slot != nat::kNoSlot ? version.batch : BatchIndex{0},
                  state.subscribers.get_batch(*subscriber));
}

}  // namespace

std::optional<MonotonicNs> ConnectionTermination::step(MonotonicNs now_ns) {
  const std::size_t end_index = std::min(keys_.size(), next_index_ + kKeysPerStep);
  const bool is_open = writer_.run_operator_inputs(epoch_, [&](nat::Executor& executor, GroupTimeMs now) {
    for (; next_index_ < end_index && executor.get_stream().has_space(nat::kMaxStateRecordBytes);
         ++next_index_)
      last_batch_ = std::max(last_batch_, terminate_connection(executor, keys_[next_index_], now));
  });
  if (!is_open) throw NotPrimaryError("the primary changed; some connections may have been ended");
  if (next_index_ == keys_.size()) return std::nullopt;
  const bool is_stream_full = next_index_ < end_index;
  return is_stream_full ? now_ns + kCommitPollIntervalNs : now_ns;
}

}  // namespace ftnat::primary
