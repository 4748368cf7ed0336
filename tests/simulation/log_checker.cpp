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
  if (const auto entry = automatic_losses_.extract(epoch))
    allowed_loss = std::max(allowed_loss.value_or(entry.mapped()), entry.mapped());
  const bool is_new_group =
      parent == LogPosition() && (allowed_loss == Loss::kEverything || committed_position_ == LogPosition());
  if (is_new_group) {
    committed_position_ = {};
    committed_batch_ = {};
    begin_recovered_history(epoch, Loss::kEverything);
    commits_.clear();
  }
  if (epochs_.contains(epoch)) {
    // A first batch that never left its node is forgotten with that node.
    const auto has_epoch = [&](const auto& stored) { return stored.contains(epoch); };
    if (!is_new_group && std::ranges::count_if(stored_batches_, has_epoch) > 1) {
      throw Violation(fmt::format("P2: epoch {} is used twice", epoch));
    }

    for (auto& stored : stored_batches_) stored.erase(epoch);
  }
  epochs_[epoch] = {parent, allowed_loss};
}

void LogChecker::forget_epochs(Epoch first_epoch) {
  if (committed_position_.epoch >= first_epoch) {
    while (committed_position_.epoch >= first_epoch)
      committed_position_ = epochs_.at(committed_position_.epoch).parent;
    committed_batch_ = get_batch(committed_position_);
    const auto lost = std::ranges::upper_bound(commits_, committed_position_, {}, &Commit::position);
    lost->position = committed_position_;
    commits_.erase(lost + 1, commits_.end());
    recovered_epoch_ = std::min(recovered_epoch_, first_epoch - 1);
  }
  for (auto& stored : stored_batches_) stored.erase(stored.lower_bound(first_epoch), stored.end());
}

void LogChecker::check_digest(NodeIndex node, LogPosition position, std::uint64_t digest) const {
  const auto expected = batches_.find(position);
  if (expected != batches_.end() && expected->second.digest.value_or(digest) != digest)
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
    // What the recovered log keeps of the first commit that it lacks was committed at that time too.
    const auto lost = std::ranges::partition_point(
        commits_, [&](const Commit& commit) { return is_prefix(commit.position, position); });
    while (!is_prefix(lost->position, position))
      lost->position = find_position(lost->position, lost->position.batch - 1);
    commits_.erase(lost + 1, commits_.end());
    if (!is_prefix(emitted_position_, position)) {
      throw Violation(fmt::format("P2: a recovery has lost {}, on which an emitted packet depends",
                                  format_position(emitted_position_)));
    }
  }
  if (epochs_.at(position.epoch).allowed_loss && recovered_epoch_ != position.epoch)
    begin_recovered_history(position.epoch, Loss::kUnusedBatches);
  committed_position_ = position;
  committed_batch_ = get_batch(position);
  commits_.push_back({position, scheduler_.get_time_ns()});
}

void LogChecker::record_commit(LogPosition end, BatchIndex batch) {
  const LogPosition position = find_position(end, batch);
  mark_savable(position);
  advance_history(position);
}

std::optional<MonotonicNs> LogChecker::find_commit_ns(LogPosition position) const {
  if (!is_prefix(position, committed_position_)) return std::nullopt;
  return std::ranges::lower_bound(commits_, position, {}, &Commit::position)->time_ns;
}

MonotonicNs LogChecker::find_staleness_start_ns(LogPosition end) const {
  if (is_abandoned(end.epoch) || is_prefix(committed_position_, end)) return scheduler_.get_time_ns();
  return std::ranges::partition_point(commits_,
                                      [&](const Commit& commit) { return is_prefix(commit.position, end); })
      ->time_ns;
}

LogPosition LogChecker::check_commit_before_emission(BatchIndex required_batch) const {
  const LogPosition required = find_position(committed_position_, required_batch);
  const auto has_batch = [&](const std::map<Epoch, BatchIndex>& ends) {
    return std::any_of(ends.rbegin(), ends.rend(), [&](const auto& end) {
      return is_prefix(required, {end.first, end.second});
    });
  };
  if (required_batch > committed_position_.batch || std::ranges::count_if(stored_batches_, has_batch) < 2)
    throw Violation(
        fmt::format("P1: a packet left before {} was on two machines", format_position(required)));
  return required;
}

void LogChecker::record_emission(BatchIndex required_batch) {
  emitted_position_ = std::max(emitted_position_, check_commit_before_emission(required_batch));
}

}  // namespace ftnat::simulation
