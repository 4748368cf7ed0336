// Compares the packets that the committed log counts with those that the nodes have transmitted. A hairpin
// counts twice. Every function throws Violation if they differ by more than is allowed.
#pragma once

#include <fmt/format.h>

#include "tests/simulation/scheduler.h"

namespace ftnat::simulation {

class CountChecker {
 public:
  // With output_commit = "all", a packet is counted first, and may then be dropped.
  void set_counts_first(bool counts_first) { counts_first_ = counts_first; }

  void record_arrival(std::uint64_t count) { arrived_count_ += count; }
  // The fence may still drop the frame, which its node cannot know.
  void record_transmission(std::uint64_t count) {
    transmitted_count_ += count;
    if (counts_first_ && !has_all_counts())
      throw Violation("P1: a packet left before its count was committed");
  }
  void record_commit(std::uint64_t total_count) {
    committed_count_ = total_count;
    if (committed_count_ > (counts_first_ ? arrived_count_ : transmitted_count_)) report_mismatch();
  }
  // A node has lost its memory, or has skipped batches.
  void allow_loss(std::uint64_t count) { allowed_loss_count_ += counts_first_ ? 0 : count; }
  void forbid_loss() { allowed_loss_count_ = 0; }
  // A recovery has lost batches. A node that it left out may still emit.
  void allow_any_loss() { allows_any_loss_ = true; }

  [[nodiscard]] bool has_all_counts() const {
    return allows_any_loss_ || committed_count_ + allowed_loss_count_ >= transmitted_count_;
  }
  // Call it while has_all_counts().
  [[nodiscard]] std::uint64_t get_excess_count() const { return committed_count_ - transmitted_count_; }
  // No count is on its way any more. Later checks start from the present difference.
  void settle_counts() {
    if (!has_all_counts()) report_mismatch();
    if (!counts_first_) transmitted_count_ = committed_count_;
    allowed_loss_count_ = 0;
  }

 private:
  [[noreturn]] void report_mismatch() const {
    throw Violation(fmt::format("P2: the log counts {} packets, although {} were emitted", committed_count_,
                                transmitted_count_));
  }

  bool counts_first_ = false;
  bool allows_any_loss_ = false;
  std::uint64_t arrived_count_ = 0;
  std::uint64_t transmitted_count_ = 0;
  std::uint64_t committed_count_ = 0;
  std::uint64_t allowed_loss_count_ = 0;
};

}  // namespace ftnat::simulation
