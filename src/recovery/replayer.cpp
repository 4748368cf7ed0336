#include "recovery/replayer.h"

#include "nat/translate/transaction.h"

namespace ftnat::recovery {
namespace {

bool replay_record(nat::NatState& state, nat::RowRecordView logged, BatchIndex batch, std::size_t writer) {
  nat::StateRecord record;
  if (!nat::decode_state_record(logged, state.numbering, record)) return false;
  nat::Transaction transaction(state, writer, record);
  if (!transaction.plan(nat::CreationMode::kReplay)) return false;
  nat::StateRecordBuffer buffer;
  const Bytes result = transaction.encode_record(buffer);
  const Bytes expected = logged.get_bytes();
  const bool has_diverged =
      result.size() != expected.size() || std::memcmp(result.data(), expected.data(), result.size()) != 0;
  if (has_diverged) return false;
  transaction.apply(batch);
  return true;
}

}  // namespace

Replayer::Replayer(nat::NatState& state) : applier_(state, replay_record) {}

bool Replayer::replay(std::span<const log::BatchView> batches, const ReplayOptions& options) {
  return applier_.apply_batches(batches, options);
}

}  // namespace ftnat::recovery
