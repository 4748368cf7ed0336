// Replay: brings a state to the end of a log, in the recorded order, on any number of threads. It has no
// access to a traffic port, so it emits nothing.
//
// To *execute* a record is to run its input through the same Transaction as live traffic, and to compare the
// result with the logged one. To *apply* it is to store the logged rows, for a fraction of the time. The
// records of a batch with another rules ID are always applied.
#pragma once

#include "recovery/log_applier.h"

namespace ftnat::recovery {

enum class ReplayMode : std::uint8_t {
  kExecute,
  kApply,  // Executes a sample.
};

class Replayer {
 public:
  explicit Replayer(nat::NatState& state, ReplayMode mode = ReplayMode::kExecute);

  // `batches` are consecutive and follow the state. Returns false if a record is invalid, or if its input
  // gives another result than the logged one, which is then not applied; the state is unusable after that.
  // Traffic counters are left to fold_counters().
  bool replay(std::span<const log::BatchView> batches, const ReplayOptions& options = {});
  // See LogApplier::compile_policy().
  void compile_policy(log::BatchView batch) { applier_.compile_policy(batch); }
  // The state records replayed since construction.
  [[nodiscard]] std::uint64_t get_record_count() const { return applier_.get_record_count(); }

 private:
  LogApplier applier_;
};

}  // namespace ftnat::recovery
