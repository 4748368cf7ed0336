#include "tests/simulation/log_checker.h"

#include <fmt/format.h>

#include <algorithm>

namespace ftnat::simulation {
namespace {

std::string format_position(LogPosition position) {
  return fmt::format("({}, {})", position.epoch, position.batch);
}

}  // namespace

void LogChecker::allow_loss(Loss loss, MonotonicNs end_ns) {
  allowed_loss_ = loss;
  loss_end_ns_ = end_ns;
}

void LogChecker::record_epoch(Epoch epoch, LogPosition parent) {
  std::optional<Loss> allowed_loss;
  if (scheduler_.get_time_ns() < loss_end_ns_) allowed_loss = allowed_loss_;
  const bool is_new_group =
      parent == LogPosition() && (allowed_loss == Loss::kEverything || committed_position_ == LogPosition());
  if (is_new_group) {
    committed_position_ = {};
    lease_ends_.clear();
    begin_recovered_history(epoch, Loss::kEverything);
  }
  if (epochs_.contains(epoch)) {
    // A first batch that never left its node is forgotten with that node.
    const auto has_epoch = [&](const auto& stored) { return stored.contains(epoch); };
    if (!is_new_group && std::ranges::count_if(stored_batches_, has_epoch) > 1) {
      throw Violation(fmt::format("P2: epoch {} is used twice", epoch));
    }

    for (auto& stored : stored_batches_) stored.erase(epoch);
    std::erase_if(digests_, [&](const auto& entry) { return entry.first.epoch == epoch; });
  }
  epochs_[epoch] = {parent, allowed_loss};
}

void LogChecker::check_digest(NodeIndex node, LogPosition position, std::uint64_t digest) const {
  const auto expected = digests_.find(position);
  if (expected != digests_.end() && expected->second != digest)
    throw Violation(
        fmt::format("P5: the state of node {} is not that of {}", node, format_position(position)));
}

void LogChecker::record_stored(NodeIndex node, LogPosition position) {
  BatchIndex& batch = stored_batches_[node][position.epoch];
  batch = std::max(batch, position.batch);
}

LogPosition LogChecker::find_position(LogPosition end, BatchIndex batch) const {
  while (end.epoch != 0 && epochs_.at(end.epoch).parent.batch >= batch) end = epochs_.at(end.epoch).parent;
  return {end.epoch, batch};
}

bool LogChecker::is_prefix(LogPosition position, LogPosition end) const {
  return position.batch <= end.batch && find_position(end, position.batch) == position;
}

void LogChecker::mark_savable(LogPosition position) {
  while (position.epoch != 0) {
    EpochRecord& record = epochs_.at(position.epoch);
    if (record.savable_batch >= position.batch) return;
    record.savable_batch = position.batch;
    position = record.parent;
  }
}

void LogChecker::check_saved(NodeIndex node, LogPosition position) const {
  if (position.epoch != 0 && position.batch > epochs_.at(position.epoch).savable_batch)
    throw Violation(
        fmt::format("P2: node {} has saved {}, which is not committed", node, format_position(position)));
}

void LogChecker::begin_recovered_history(Epoch epoch, Loss loss) {
  recovered_epoch_ = epoch;
  if (loss != Loss::kUnusedBatches) emitted_position_ = {};
  on_recovery_(loss);
}

// Everything that is committed or emitted lies on one chain of batches.
void LogChecker::advance_history(LogPosition position) {
  if (is_abandoned(position.epoch) || is_prefix(position, committed_position_)) return;
  if (!is_prefix(committed_position_, position)) {
    Epoch epoch = position.epoch;
    while (epoch > committed_position_.epoch && !epochs_.at(epoch).allowed_loss)
      epoch = epochs_.at(epoch).parent.epoch;
    if (epoch <= committed_position_.epoch) {
      throw Violation(fmt::format("P2: {} is committed, but its log lacks the committed batch {}",
                                  format_position(position), format_position(committed_position_)));
    }
    begin_recovered_history(epoch, *epochs_.at(epoch).allowed_loss);
    if (!is_prefix(emitted_position_, position)) {
      throw Violation(fmt::format("P2: a recovery has lost {}, on which an emitted packet depends",
                                  format_position(emitted_position_)));
    }
  }
  if (epochs_.at(position.epoch).allowed_loss && recovered_epoch_ != position.epoch)
    begin_recovered_history(position.epoch, Loss::kUnusedBatches);
  committed_position_ = position;
}

void LogChecker::record_commit(LogPosition end, BatchIndex batch) {
  const LogPosition position = find_position(end, batch);
  mark_savable(position);
  advance_history(position);
}

void LogChecker::record_lease(Epoch epoch, MonotonicNs end_ns) {
  const MonotonicNs now_ns = scheduler_.get_time_ns();
  if (end_ns <= now_ns && !lease_ends_.contains(epoch)) return;
  MonotonicNs& lease_end_ns = lease_ends_[epoch];
  lease_end_ns = std::max(end_ns, std::min(lease_end_ns, now_ns));
  for (const auto& [other_epoch, other_end_ns] : lease_ends_) {
    if (other_end_ns > now_ns && other_epoch < lease_ends_.rbegin()->first) {
      throw Violation(fmt::format("P6: epoch {} may emit for {} us more, although epoch {} has begun to",
                                  other_epoch, (other_end_ns - now_ns) / kMicrosecondNs,
                                  lease_ends_.rbegin()->first));
    }
  }
}

void LogChecker::check_permission(Epoch epoch, MonotonicNs checked_ns, Epoch fence_epoch) const {
  const auto lease = lease_ends_.find(epoch);
  if (lease == lease_ends_.end() ? !is_abandoned(epoch) : lease->second < checked_ns)
    throw Violation(fmt::format("P6: epoch {} emits without a lease", epoch));
  if (fence_epoch < epoch)
    throw Violation(fmt::format("P6: epoch {} emits while the fence passes epoch {}", epoch, fence_epoch));
}

void LogChecker::record_emission(NodeIndex node, LogPosition end, BatchIndex required_batch) {
  const LogPosition required = find_position(end, required_batch);
  bool is_stored = false;
  for (NodeIndex other = 0; other < kGroupSize; ++other) {
    is_stored |= other != node && std::any_of(stored_batches_[other].rbegin(), stored_batches_[other].rend(),
                                              [&](const auto& stored) {
                                                return is_prefix(required, {stored.first, stored.second});
                                              });
  }
  if (!is_stored)
    throw Violation(
        fmt::format("P1: a packet left before {} was on another machine", format_position(required)));
  advance_history(required);
  if (!is_abandoned(end.epoch)) emitted_position_ = std::max(emitted_position_, required);
}

}  // namespace ftnat::simulation
