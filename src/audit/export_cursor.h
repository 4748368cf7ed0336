// How far one collector has read the log. Any thread may call its functions.
//
// A batch is *due* until it is *sent*: the collector's TCP has acknowledged it on a connection of this node,
// and no connection has failed since. It is *settled* once it has been sent for kRepetitionNs, and the
// collector has answered the end of that connection with an orderly close. A collector that crashes loses
// what it has only buffered, so after a failure every batch that is not settled is due again.
//
// Only the settled batches are saved and shared. They are a set of ranges, usually one for each branch, since
// a node's trail can have a gap that the backfill closes later. The set only grows, so the nodes and their
// files can exchange it in any order.
#pragma once

#include <deque>
#include <mutex>

#include "audit/batch_set.h"

namespace ftnat::audit {

struct ExportProgress {
  static constexpr LogPosition kNoPosition{Epoch{UINT64_MAX}, 0};

  LogPosition first = kNoPosition;  // Earlier batches precede the configuration of the collector.
  BatchSet settled;
};

class ExportCursor {
 public:
  static constexpr MonotonicNs kRepetitionNs = 60 * kSecondNs;

  void merge_progress(const ExportProgress& progress);
  [[nodiscard]] ExportProgress get_progress() const;
  [[nodiscard]] BatchSet select_unsettled(const BatchSet& batches) const;
  [[nodiscard]] BatchSet select_due(const BatchSet& batches) const;
  // The same, but also of those before the first position.
  [[nodiscard]] BatchSet select_unsent(const BatchSet& batches) const;

  // The rest is for the sender.
  // is_read: they need no close to be settled.
  void mark_sent(const BatchSet& batches, bool is_read = true);
  // The collector has closed the connection that carried them.
  void mark_read(const BatchSet& batches);
  // Makes the sent batches from `position` on due again.
  void rewind_to(LogPosition position);
  // The connection, if there is one, has not failed until now_ns. Returns whether a batch would be settled if
  // it were read.
  bool settle_batches(MonotonicNs now_ns);
  [[nodiscard]] bool are_sent_batches_settled() const;
  void reset_connection();

 private:
  mutable std::mutex mutex_;
  ExportProgress progress_;
  BatchSet sent_;
  BatchSet read_;
  // Earlier values of sent_ by monotonic time. The oldest is first.
  std::deque<std::pair<MonotonicNs, BatchSet>> sent_samples_;
};

}  // namespace ftnat::audit
