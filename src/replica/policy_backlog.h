// The policy batches that a cold replica's log has and its rows lack. A takeover must compile each of them,
// which takes far longer than replaying as many bytes of other records.
#pragma once

#include <map>

#include "nat/records.h"
#include "replica/log_reading.h"

namespace ftnat::replica {

class PolicyBacklog {
 public:
  // Reads at most about max_bytes of the batches in (applied_batch, policy_batch] that it has not read yet.
  // staged_bytes is the size of the rules that the rows have staged. Returns whether it has read any.
  bool scan_log(const log::BatchLog& log, BatchIndex applied_batch, BatchIndex policy_batch,
                std::size_t staged_bytes, std::size_t max_bytes) {
    const BatchRange range =
        read_batches(log, std::max(scanned_batch_, applied_batch), policy_batch, max_bytes);
    if (range.batches.empty()) return false;
    std::size_t& size_bytes = bytes_by_batch_[policy_batch];
    if (scanned_batch_ <= applied_batch) size_bytes += staged_bytes;
    for (const log::BatchView batch : range.batches) {
      if (batch.get_header().kind == log::BatchKind::kPolicy) size_bytes += batch.get_bytes().size();
      batch.visit_segments([&](Bytes segment) {
        log::visit_records(segment, [&](std::uint8_t type, Bytes record) {
          if (type == static_cast<std::uint8_t>(nat::RecordType::kRuleBytes)) size_bytes += record.size();
        });
      });
    }
    scanned_batch_ = range.batches.back().get_header().position.batch;
    return true;
  }

  void remove_applied_policies(BatchIndex applied_batch) {
    bytes_by_batch_.erase(bytes_by_batch_.begin(), bytes_by_batch_.upper_bound(applied_batch));
  }

  // The encoded size of the policies and of their rules.
  [[nodiscard]] std::size_t count_bytes() const {
    std::size_t total_bytes = 0;
    for (const auto& [batch, size_bytes] : bytes_by_batch_) total_bytes += size_bytes;
    return total_bytes;
  }

 private:
  BatchIndex scanned_batch_ = 0;
  std::map<BatchIndex, std::size_t> bytes_by_batch_;
};

}  // namespace ftnat::replica
