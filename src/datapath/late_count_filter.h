// Keeps a holder's late traffic counts from the next owner of an IPv6 subscriber's slot.
//
// A count names only a subscriber index, and a paused or cut-off holder can send it at any later time. So it
// comes with its *count batch*: one that was released when its packet left. A prefix's slot is freed at least
// half a second after its last packet, so its row is newer than that batch exactly if the prefix is gone.
#pragma once

#include "nat/records.h"
#include "nat/state/state.h"

namespace ftnat::datapath {

class LateCountFilter {
 public:
  // Call it in each step of the primary. No batch from open_batch on is released yet.
  void record_open_batch(BatchIndex open_batch, MonotonicNs now_ns);
  // Fills `record` with those of `entries` whose subscriber is still that of count_batch. The caller
  // answers all of them, so an entry is left out only if its subscriber is provably gone.
  void fill_record(nat::NatState& state, Bytes entries, BatchIndex count_batch, GroupTimeMs now_ms,
                   nat::TrafficRecord& record) const;

 private:
  // Counts from this batch on are at most 200 ms old, so they need no look-up.
  BatchIndex recent_batch_ = kMaxBatchIndex;
  BatchIndex sampled_batch_ = kMaxBatchIndex;
  MonotonicNs sampled_ns_ = 0;
  MonotonicNs recent_end_ns_ = 0;
};

}  // namespace ftnat::datapath
