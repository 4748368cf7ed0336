#include "tests/simulation/process.h"

namespace ftnat::simulation {
namespace {

constexpr std::uint32_t kMaxWaitUs = 10'000;
constexpr int kMaxStepsWithoutWait = 1000;
constexpr std::uint64_t kMaxFaultPointsSkipped = 24;

}  // namespace

Process::Process(World& world, NodeIndex self)
    : world_(world),
      self_(self),
      clock_offset_ns_(world.scheduler.draw_between(1, 1'000'000 * group::kMillisecondNs)),
      clock_percent_(world.settings.has_drift ? world.scheduler.draw_between(99, 101) : 100),
      network_(world, *this, self),
      host_(world, *this, self) {}

void Process::start(bool bootstrap) {
  group::MemberOptions options{.self = self_,
                               .lease_ms = kLeaseMs,
                               .is_replicated = world_.settings.is_replicated,
                               .bootstrap = bootstrap,
                               .nonce = world_.scheduler.draw_word(),
                               .clean_stop = host_.load_disk(),
                               .read_clock = [this] {
                                 reach_fault_point();
                                 const MonotonicNs clock_ns = read_clock();
                                 reach_fault_point();
                                 return clock_ns;
                               }};
  member_ = std::make_unique<group::Member>(std::move(options), network_, host_.get_log(), host_);
  run_background_work();
}

MonotonicNs Process::read_clock() const {
  return clock_offset_ns_ + world_.scheduler.get_time_ns() * clock_percent_ / 100;
}

MonotonicNs Process::convert_to_world_time(MonotonicNs clock_ns) const {
  return clock_ns == group::kNeverNs ? group::kNeverNs : (clock_ns - clock_offset_ns_) * 100 / clock_percent_;
}

void Process::receive_packet(const Packet& packet) {
  host_.queue_packet(packet);
  wake();
}

void Process::schedule_step(MonotonicNs delay_ns) {
  const MonotonicNs now_ns = world_.scheduler.get_time_ns();
  const MonotonicNs step_ns = std::max(now_ns + delay_ns, resume_ns_);
  if (step_ns >= step_ns_) return;
  step_ns_ = step_ns;
  world_.scheduler.schedule(step_ns - now_ns, [weak = weak_from_this(), step_ns] {
    const auto process = weak.lock();
    if (process && process->step_ns_ == step_ns) process->run_steps();
  });
}

void Process::run_steps() {
  step_ns_ = group::kNeverNs;
  if (is_suspended_ || has_exited_) return;
  for (int count = 0; !has_exited_; ++count) {
    if (is_paused()) return wake();
    if (count == kMaxStepsWithoutWait) throw Violation("the link thread spins: " + describe());
    const MonotonicNs start_ns = world_.scheduler.get_time_ns();
    host_.run_workers();
    const bool has_worked = member_->step(kMaxWaitUs);
    if (world_.settings.is_traced && std::exchange(traced_state_, describe()) != traced_state_) {
      world_.trace("{} at ({}, {})", traced_state_, host_.get_log().get_position().epoch,
                   host_.get_log().get_position().batch);
    }
    if (member_->has_stopped()) {
      host_.save_clean_stop(member_->get_clean_stop_state());
      return crash();
    }
    if (!has_worked && network_.get_idle_us() > 0 && start_ns == world_.scheduler.get_time_ns()) {
      return schedule_step(network_.get_idle_us() * group::kMicrosecondNs * 100 / clock_percent_ + 1);
    }
  }
}

void Process::run_background_work() {
  if (has_exited_) return;
  if (world_.settings.repeats_leases) member_->repeat_lease_requests();
  if (!is_paused() && !has_exited_) {
    network_.connect_peers();
    if (host_.run_background_work()) wake();
  }
  if (step_ns_ == group::kNeverNs) wake();
  world_.scheduler.schedule(world_.scheduler.draw_between(group::kMillisecondNs, 5 * group::kMillisecondNs),
                            [weak = weak_from_this()] {
                              if (const auto process = weak.lock()) process->run_background_work();
                            });
}

void Process::crash() {
  if (has_exited_) return;
  world_.trace("node {} exits", self_);
  const auto self = shared_from_this();
  host_.end_lease();
  has_exited_ = true;
  Machine& machine = world_.machines[self_];
  if (machine.replaced == self) machine.replaced.reset();
  if (machine.process != self) return;
  machine.disk = host_.get_disk().create_crash_image(world_.scheduler);
  machine.process.reset();
}

void Process::crash_at_any_step() {
  fault_countdown_ = 1 + world_.scheduler.draw_below(kMaxFaultPointsSkipped);
  pending_fault_ = [this] { crash(); };
}

void Process::pause(MonotonicNs duration_ns) {
  resume_ns_ = std::max(resume_ns_, world_.scheduler.get_time_ns() + duration_ns);
}

void Process::pause_at_any_step(MonotonicNs duration_ns) {
  fault_countdown_ = 1 + world_.scheduler.draw_below(kMaxFaultPointsSkipped);
  pending_fault_ = [this, duration_ns] {
    // The pause runs the other events on this stack, so a second one could not end before it.
    if (std::exchange(world_.has_nested_pause, true)) return pause(duration_ns);
    is_suspended_ = true;
    world_.scheduler.run_for(duration_ns);
    is_suspended_ = world_.has_nested_pause = false;
  };
}

void Process::stop_cleanly() {
  member_->request_stop();
  wake();
}

void Process::reach_fault_point() {
  if (fault_countdown_ != 0 && --fault_countdown_ == 0) std::exchange(pending_fault_, nullptr)();
}

std::string Process::describe() {
  const group::MemberStatus status = member_->get_status();
  return fmt::format("node {}.{}: {}{}, adopted epoch {}: {}", self_, status.incarnation,
                     group::get_role_name(status.role), status.is_serving ? ", serving" : "",
                     status.adopted_epoch, status.reason);
}

}  // namespace ftnat::simulation
