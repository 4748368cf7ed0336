#include "recovery/replayer.h"

#include "nat/state/binding_record.h"
#include "nat/translate/connection_update.h"
#include "nat/translate/transaction.h"

namespace ftnat::recovery {
namespace {

// Of the groups of records. It is prime, so that no periodic load escapes the sample.
constexpr unsigned kSampleInterval = 127;

bool has_logged_result(const LoggedRecord& logged, Bytes result) {
  const Bytes expected = logged.view.get_bytes();
  return result.size() == expected.size() && std::memcmp(result.data(), expected.data(), result.size()) == 0;
}

bool replay_record(nat::NatState& state, const LoggedRecord& logged, std::size_t writer) {
  if (nat::is_binding_record(logged.view))
    return nat::load_binding_record(state, logged.view, logged.batch, writer);
  nat::StateRecord record;
  if (!nat::decode_state_record(logged.view, state, record)) return false;
  const auto check_update = [&](Bytes result, BatchIndex /*dependency*/,
                                const nat::Connection& /*connection*/) {
    return has_logged_result(logged, result) ? logged.batch : 0;
  };
  if (nat::try_update_connection</*kIsReplay=*/true>(state, writer, record, check_update)) return true;
  nat::Transaction transaction(state, writer, record);
  if (!transaction.plan(nat::CreationMode::kReplay)) return false;
  nat::StateRecordBuffer buffer;
  if (!has_logged_result(logged, transaction.encode_record(buffer))) return false;
  transaction.apply(logged.batch);
  return true;
}

}  // namespace

Replayer::Replayer(nat::NatState& state, ReplayMode mode)
    : applier_(state, replay_record, mode == ReplayMode::kApply ? kSampleInterval : 1) {}

bool Replayer::replay(std::span<const log::BatchView> batches, const ReplayOptions& options) {
  return applier_.apply_batches(batches, options);
}

}  // namespace ftnat::recovery
