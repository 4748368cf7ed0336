// The task that turns the recent RSTs of established connections into unconfirmed ones
// (nat/state/reset_reclaim.h), after a node has failed that may have passed a segment which refutes one. Such
// a connection survives if its hosts kept it, and otherwise stays until its room is needed.
//
// It logs the two segments that have that effect, as of the RST's time: the subscriber's ACK that may have
// been lost, and then a RST that is too far from the watermark to be confirmed. So every release replays it.
#pragma once

#include "primary/log_writer.h"

namespace ftnat::primary {

class ResetDemoter final : public Task {
 public:
  explicit ResetDemoter(LogWriter& writer) : writer_(writer) {}

  // For one other thread. Requests a scan for the rows that have changed since first_batch.
  void request_scan(BatchIndex first_batch) {
    requested_batch_ = first_batch;
    wake();
  }
  // Scans a part of the table.
  MonotonicNs step(MonotonicNs now_ns) override;

 private:
  struct Scan {
    Epoch epoch = 0;
    BatchIndex first_batch = 0;
    std::uint32_t next_slot = 0;
  };

  LogWriter& writer_;
  std::atomic<BatchIndex> requested_batch_{0};  // 0: none. A later request covers an earlier one.
  std::optional<Scan> scan_;
};

}  // namespace ftnat::primary
