// A set of committed batches, stored as ranges. As in the trail, a position has the branch ID as its epoch.
#pragma once

#include <map>
#include <vector>

#include "base/types.h"

namespace ftnat::audit {

// The batches from `first` to `last` of one branch.
struct BatchRange {
  Epoch branch_id = 0;
  BatchIndex first = 0;
  BatchIndex last = 0;

  [[nodiscard]] LogPosition get_first() const { return {branch_id, first}; }
  [[nodiscard]] LogPosition get_last() const { return {branch_id, last}; }
  bool operator==(const BatchRange&) const = default;
};

class BatchSet {
 public:
  BatchSet() = default;
  explicit BatchSet(BatchRange range) { add_range(range); }
  explicit BatchSet(LogPosition position) { add_batch(position); }

  void add_range(BatchRange range);
  void add_batch(LogPosition position) { add_range({position.epoch, position.batch, position.batch}); }
  void remove_range(const BatchRange& range);
  BatchSet& operator|=(const BatchSet& other);
  BatchSet operator|(const BatchSet& other) const { return BatchSet(*this) |= other; }
  BatchSet operator-(const BatchSet& other) const;
  BatchSet operator&(const BatchSet& other) const { return *this - (*this - other); }
  bool operator==(const BatchSet&) const = default;

  // The batches at or after `first`, in any later branch too.
  [[nodiscard]] BatchSet select_from(LogPosition first) const;
  [[nodiscard]] bool contains(LogPosition position) const;
  [[nodiscard]] bool is_empty() const { return first_batches_.empty(); }
  // Sorted, and neither overlapping nor adjacent.
  [[nodiscard]] std::vector<BatchRange> list_ranges() const;

 private:
  std::map<LogPosition, BatchIndex> first_batches_;  // By the last position of each range.
};

}  // namespace ftnat::audit
