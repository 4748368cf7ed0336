// The part of SimulatedHost that runs on a primary: workers, output commit, the fence and snapshot uploads.
#include "nat/policy/policy_change.h"
#include "tests/simulation/process.h"

namespace ftnat::simulation {
namespace {

constexpr std::size_t kMaxQueuedPacketCount = 2000;
constexpr GroupTimeMs kHoldLimitMs = 100;

nat::NatSettings create_settings() {
  nat::NatSettings settings{.external_prefixes = {{Ipv4Address{0xC6120001}, 32}}};
  settings.timeouts.udp_ms = kFlowTimeoutMs;
  settings.timeouts.port_block_quarantine_ms = 10;
  return settings;
}

}  // namespace

void SimulatedHost::start_primary(Epoch epoch, bool is_recovery) {
  if (epoch_ != 0 || status_ != group::StateStatus::kReady)
    throw Violation("P5: start_primary() without a ready state");
  if (durable_batch_ > committed_batch_) throw Violation("the durable batch is of a replaced log");
  epoch_ = epoch;
  is_recovery_ = is_recovery;
  const bool has_debt = applied_batch_ != log_.get_last_batch();
  replayed_ns_ = world_.scheduler.get_time_ns() +
                 (has_debt ? world_.scheduler.draw_between(0, world_.settings.max_replay_ns) : 0);
  world_.handle_transition(self_);
}

bool SimulatedHost::seal_batch() {
  if (epoch_ == 0) throw Violation("seal_batch() was called on a replica");
  if (process_.has_exited()) return false;
  if (log_.get_position().epoch != epoch_)
    return world_.scheduler.get_time_ns() >= std::max(replayed_ns_, replay_resume_ns_) &&
           append_first_batch();
  if (reload_bytes_ != 0 && !sequencer_.has_records()) return append_reload();
  bool has_new_cut = false;
  for (NodeIndex peer = 0; peer < kGroupSize && !is_seal_pending_; ++peer) {
    Upload& upload = uploads_[peer];
    if (!upload.transfer || upload.scanner) continue;
    upload.scanner.emplace(state_, peer,
                           recovery::SnapshotInfo{.position = {epoch_, sequencer_.get_open_batch()}});
    has_new_cut = true;
  }
  return (has_new_cut || sequencer_.has_records()) && seal_records();
}

bool SimulatedHost::append_first_batch() {
  replay_log();
  const LogPosition parent = log_.get_position();
  const std::uint64_t digest = state_.compute_digest();
  sequencer_.open_batch(parent.batch + 1);
  const log::BatchHeader header{.position = {epoch_, 0}, .group_time_ms = get_group_time_ms()};
  const bool has_policy = state_.share_policy() != nullptr;
  if (has_policy && !is_recovery_) {
    if (!sequencer_.seal_batch(header, log_)) return false;
  } else {
    const auto policy =
        has_policy ? nat::derive_recovery_policy(state_, header.group_time_ms)
                   : nat::derive_policy(state_, create_settings(), {static_cast<std::uint8_t>(epoch_)});
    if (!nat::append_policy(state_, sequencer_, log_, header, policy, nat::encode_policy(policy->get_data())))
      return false;
  }
  first_batch_ = applied_batch_ = log_.get_last_batch();
  world_.checker.record_epoch(epoch_, parent, digest);
  sweeper_.emplace(executors_[1], 0, 1, kHoldLimitMs);
  return true;
}

bool SimulatedHost::append_reload() {
  const std::vector<std::uint8_t> body(std::exchange(reload_bytes_, 0));
  if (!nat::append_policy(state_, sequencer_, log_,
                          {.position = {epoch_, 0}, .group_time_ms = get_group_time_ms()},
                          nat::derive_policy(state_, create_settings(), {}), body)) {
    throw Violation("the log has no space for the barrier");
  }
  applied_batch_ = log_.get_last_batch();
  return true;
}

bool SimulatedHost::seal_records() {
  const bool has_later_records = is_seal_pending_;
  is_seal_pending_ =
      !sequencer_.seal_batch({.position = {epoch_, 0}, .group_time_ms = get_group_time_ms()}, log_);
  if (is_seal_pending_) return false;
  applied_batch_ = log_.get_last_batch();
  if (!has_later_records) world_.checker.record_digest(log_.get_position(), state_.compute_digest());
  return true;
}

// One chunk at a time, so that the workers change rows during the scan.
void SimulatedHost::advance_uploads() {
  for (Upload& upload : uploads_) {
    if (!upload.scanner || upload.scanner->get_info().position.batch > folded_batch_) continue;
    do {
      const Bytes chunk = upload.scanner->scan_chunk();
      std::ranges::copy(chunk, std::back_inserter(upload.transfer->bytes));
      upload.transfer->is_complete = chunk.empty();
    } while (!upload.transfer->is_complete && world_.scheduler.draw_percent(70));
    if (!upload.transfer->is_complete) continue;
    upload.scanner.reset();
    upload.transfer.reset();
  }
}

void SimulatedHost::set_emit_deadline(MonotonicNs deadline) {
  if (process_.has_exited()) return;
  emit_deadline_ns_ = deadline;
  world_.checker.record_lease(epoch_, deadline == 0 ? 0 : process_.convert_to_world_time(deadline));
  if (!may_emit() || std::exchange(is_working_, true)) return;
  raise_fence();
  known_fence_epoch_ = world_.fence_epoch;
}

void SimulatedHost::end_lease() {
  if (emit_deadline_ns_ != 0) set_emit_deadline(0);
}

bool SimulatedHost::may_emit() const { return process_.read_clock() < emit_deadline_ns_; }

// Repeated, since a late advertise_next_hop() of an abandoned switchover steers the traffic away.
void SimulatedHost::raise_fence() {
  if (epoch_ < world_.fence_epoch || process_.has_exited()) return;
  next_fence_ns_ = world_.scheduler.get_time_ns() + 100 * group::kMillisecondNs;
  world_.fence_epoch = epoch_;
  world_.steered_process = process_.weak_from_this();
}

void SimulatedHost::queue_packet(const Packet& packet) {
  if (received_packets_.size() < kMaxQueuedPacketCount) received_packets_.push_back(packet);
}

void SimulatedHost::run_workers() {
  if (!is_working_ || is_drained_ || !is_healthy() || log_.get_position().epoch != epoch_) return;
  emit_packets();
  if (received_packets_.empty() || !may_emit() || process_.has_exited()) return;
  const GroupTimeMs now_ms = get_group_time_ms();
  for (; !received_packets_.empty(); received_packets_.pop_front()) {
    Packet& packet = received_packets_.front();
    nat::Executor& executor = executors_[world_.scheduler.draw_below(kWorkerCount)];
    if (!executor.get_stream().has_space(executor.get_stream().get_capacity_bytes() * 3 / 4)) break;
    packet.processed_ms = now_ms;
    packet.decision = executor.process({packet.key}, now_ms, true);
    if (packet.decision.drop_reason != packet::DropReason::kNone) {
      world_.checker.record_drop(packet, epoch_, held_packets_.empty());
      continue;
    }
    executor.count_traffic(packet.decision.subscriber, packet.key.side, 100);
    executor.flush_traffic();
    held_packets_.push_back(packet);
  }
  if (world_.scheduler.draw_percent(5)) sweeper_->sweep_all(now_ms);
  emit_packets();
}

void SimulatedHost::emit_packets() {
  const auto is_released = [this](const Packet& packet) {
    return packet.decision.required_batch <= committed_batch_ ||
           packet.decision.required_batch < first_batch_;
  };
  if (!may_emit() || std::ranges::none_of(held_packets_, is_released)) return;
  process_.reach_fault_point();  // Between the lease check and the transmit.
  if (process_.has_exited()) return;
  std::erase_if(held_packets_, [&](const Packet& packet) {
    if (!is_released(packet)) return false;
    if (epoch_ >= world_.fence_epoch && get_group_time_ms() < packet.processed_ms + kHoldLimitMs) {
      world_.checker.record_emission(packet, self_, log_.get_position());
    }
    return true;
  });
}

bool SimulatedHost::stop_primary() {
  if (emit_deadline_ns_ != 0) throw Violation("P6: stop_primary() before set_emit_deadline(0)");
  if (process_.has_exited()) return true;
  if (!is_healthy() || world_.scheduler.draw_percent(30)) return false;
  while (log_.get_position().epoch == epoch_ && sequencer_.has_records()) {
    if (!seal_records()) return false;
  }
  for (Upload& upload : uploads_) {
    upload.scanner.reset();
    upload.transfer.reset();
  }
  held_packets_.clear();
  is_working_ = is_drained_ = false;
  epoch_ = 0;
  return true;
}

bool SimulatedHost::discard_traffic() {
  received_packets_.clear();
  return true;
}

bool SimulatedHost::advertise_next_hop(Epoch epoch) {
  if (world_.scheduler.draw_percent(50)) return false;
  if (world_.fence_epoch <= epoch && !process_.has_exited())
    world_.steered_process = process_.weak_from_this();
  return true;
}

bool SimulatedHost::drain_traffic() {
  is_drained_ =
      is_healthy() && received_packets_.empty() && held_packets_.empty() && !sequencer_.has_records();
  return is_drained_;
}

void SimulatedHost::cancel_drain() {
  is_drained_ = false;
  raise_fence();
}

}  // namespace ftnat::simulation
