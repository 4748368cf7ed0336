// The PrimaryCuts of a node with workers.
#pragma once

#include "primary/log_writer.h"
#include "transfer/snapshot_source.h"

namespace ftnat::primary {

class WriterCuts final : public transfer::PrimaryCuts {
 public:
  WriterCuts(LogWriter& writer, const log::WorkerGate& gate) : writer_(writer), gate_(gate) {}

  bool arm_cut(const std::function<void(const recovery::StatePosition&)>& arm) override {
    return writer_.arm_cut(arm);
  }
  std::function<bool()> watch_running_inputs() override {
    writer_.synchronize_with_operator();
    return [bursts = log::RunningBursts(gate_)] { return bursts.have_ended(); };
  }

 private:
  LogWriter& writer_;
  const log::WorkerGate& gate_;
};

}  // namespace ftnat::primary
