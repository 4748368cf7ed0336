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
  bool operator==(const BatchRange&) const = default;
};

class BatchSet {
 public:
  void add_range(BatchRange range);
  void remove_range(const BatchRange& range);
  BatchSet& operator|=(const BatchSet& other);
  BatchSet operator-(const BatchSet& other) const;
  BatchSet operator&(const BatchSet& other) const { return *this - (*this - other); }
  bool operator==(const BatchSet&) const = default;

  [[nodiscard]] bool contains(LogPosition position) const;
  [[nodiscard]] bool is_empty() const { return first_batches_.empty(); }
  // Sorted, and neither overlapping nor adjacent.
  [[nodiscard]] std::vector<BatchRange> list_ranges() const;

 private:
  std::map<LogPosition, BatchIndex> first_batches_;  // By the last position of each range.
};

}  // namespace ftnat::audit
