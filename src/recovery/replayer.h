// Replay: runs logged inputs through the same Transaction as live traffic, in the recorded order, on any
// number of threads. It has no access to a traffic port, so it emits nothing. Of a batch with another rules
// ID it stores the logged rows instead.
#pragma once

#include "recovery/log_applier.h"

namespace ftnat::recovery {

class Replayer {
 public:
  explicit Replayer(nat::NatState& state);

  // `batches` are consecutive and follow the state. Returns false if a record is invalid, or if its input
  // gives another result than the logged one, which is then not applied; the state is unusable after that.
  // Traffic counters are left to fold_counters().
  bool replay(std::span<const log::BatchView> batches, const ReplayOptions& options = {});
  // See LogApplier::compile_policy().
  void compile_policy(log::BatchView batch) { applier_.compile_policy(batch); }
  // The state records executed since construction.
  [[nodiscard]] std::uint64_t get_record_count() const { return applier_.get_record_count(); }

 private:
  LogApplier applier_;
};

}  // namespace ftnat::recovery
