#include "tests/simulation/observed_host.h"

#include "tests/simulation/process.h"

namespace ftnat::simulation {

void ObservedHost::report_stored() {
  if (get_state_status() == group::StateStatus::kReady)
    world_.log_checker.record_stored(process_.get_node(), process_.get_components().log.get_position());
}

void ObservedHost::check_replayed_state() {
  node::NodeComponents& components = process_.get_components();
  replica::ReplicaState& state = components.follower.state;
  const std::unique_lock lock(state.get_step_mutex(), std::try_to_lock);
  if (!lock || get_state_status() == group::StateStatus::kMissing || !state.has_valid_rows() ||
      components.log.get_position().epoch == epoch_ || state.get_position().position.batch == 0)
    return;
  world_.log_checker.check_digest(process_.get_node(), state.get_position().position,
                                  process_.compute_digest());
}

void ObservedHost::check_log_coverage() const {
  const log::BatchLog& log = process_.get_components().log;
  const replica::ReplicaState& state = process_.get_components().follower.state;
  const NodeIndex node = process_.get_node();
  if (state.get_divergence_count() > 0) throw Violation(fmt::format("P2: replay diverges on node {}", node));
  const BatchIndex batch = state.get_applied_batch();
  if (state.has_valid_rows() && (batch + 1 < log.get_first_batch() || batch > log.get_last_batch()))
    throw Violation(
        fmt::format("P2: the log of node {} does not continue its state at batch {}", node, batch));
}

void ObservedHost::end_lease() {
  if (std::exchange(emit_deadline_ns_, {}) != 0) world_.log_checker.record_lease(epoch_, 0);
}

bool ObservedHost::may_emit() const { return process_.get_clock().peek_ns() < emit_deadline_ns_; }

void ObservedHost::lose_state() {
  if (epoch_ == 0 && get_state_status() == group::StateStatus::kReady)
    process_.get_components().follower.state.mark_missing();
}

group::HostBacklog ObservedHost::get_backlog() const {
  group::HostBacklog backlog = host_.get_backlog();
  backlog.has_replay_lag |= has_replay_lag_;
  return backlog;
}

bool ObservedHost::fetch_state(NodeIndex primary, LogPosition position) {
  if (epoch_ != 0) throw Violation("fetch_state() was called on a primary");
  if (!host_.fetch_state(primary, position)) return false;
  committed_batch_ = durable_batch_ = 0;
  if (process_.has_exited()) return true;
  world_.trace("node {} fetches ({}, {}) from node {}", process_.get_node(), position.epoch, position.batch,
               primary);
  world_.handle_transition(process_.get_node());
  return true;
}

void ObservedHost::set_committed_batch(BatchIndex batch) {
  committed_batch_ = batch;
  if (!process_.has_exited())
    world_.log_checker.record_commit(process_.get_components().log.get_position(), batch);
  host_.set_committed_batch(batch);
}

void ObservedHost::set_durable_batch(BatchIndex batch, BatchIndex newest_synced_batch) {
  if (std::max(batch, newest_synced_batch) > committed_batch_ || batch < durable_batch_)
    throw Violation(fmt::format("the durable batch goes from {} to {}", durable_batch_, batch));
  durable_batch_ = batch;
  host_.set_durable_batch(batch, newest_synced_batch);
}

void ObservedHost::start_primary(Epoch epoch, bool is_recovery) {
  if (epoch_ != 0 || get_state_status() != group::StateStatus::kReady)
    throw Violation("P5: start_primary() without a ready state");
  epoch_ = epoch;
  const node::NodeComponents& components = process_.get_components();
  if (components.follower.state.get_applied_batch() != components.log.get_last_batch())
    process_.get_runner().stall_threads(
        "follower",
        world_.scheduler.draw_between(world_.settings.min_replay_ns, world_.settings.max_replay_ns));
  if (!process_.has_exited()) world_.handle_transition(process_.get_node());
  host_.start_primary(epoch, is_recovery);
}

bool ObservedHost::observe_appends(bool (group::StateHost::*call)()) {
  const node::NodeComponents& components = process_.get_components();
  const LogPosition start = components.log.get_position();
  if (start.epoch != epoch_ && components.follower.state.is_writing() && start.batch != 0)
    world_.log_checker.check_digest(process_.get_node(), start, process_.compute_digest());
  const bool result = (host_.*call)();
  const LogPosition end = components.log.get_position();
  if (end == start || process_.has_exited()) return result;
  if (end.epoch != start.epoch) {
    if (!components.follower.state.is_writing())
      throw Violation("P5: an epoch starts before its replay ends");
    world_.log_checker.record_epoch(end.epoch, start);
  }
  if (!components.sequencer.has_records()) world_.log_checker.record_digest(end, process_.compute_digest());
  return result;
}

bool ObservedHost::seal_batch() {
  if (epoch_ == 0) throw Violation("seal_batch() was called on a replica");
  return observe_appends(&group::StateHost::seal_batch);
}

void ObservedHost::set_emit_deadline(MonotonicNs deadline) {
  if (!process_.has_exited()) {
    emit_deadline_ns_ = deadline;
    world_.log_checker.record_lease(epoch_,
                                    deadline == 0 ? 0 : process_.get_clock().convert_to_world_time(deadline));
  }
  host_.set_emit_deadline(deadline);
}

bool ObservedHost::stop_primary() {
  if (emit_deadline_ns_ != 0) throw Violation("P6: stop_primary() before set_emit_deadline(0)");
  if (!observe_appends(&group::StateHost::stop_primary)) return false;
  epoch_ = 0;
  return true;
}

}  // namespace ftnat::simulation
