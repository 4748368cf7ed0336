// One simulated `ftnat run`: the real Member over a simulated network, host and clock.
#pragma once

#include "group/member.h"
#include "tests/simulation/simulated_host.h"
#include "tests/simulation/simulated_network.h"

namespace ftnat::simulation {

class Process : public std::enable_shared_from_this<Process> {
 public:
  Process(World& world, NodeIndex self);
  void start(bool bootstrap);

  void receive_packet(const Packet& packet);
  // Makes the link thread run as soon as it can.
  void wake() { schedule_step(0); }

  // Faults. A fault "at any step" takes effect at one of the next calls of reach_fault_point().
  void crash();
  void crash_at_any_step();
  void pause(MonotonicNs duration_ns);
  void pause_at_any_step(MonotonicNs duration_ns);
  void stop_cleanly();
  // Called before each clock reading, send, transmit and disk write.
  void reach_fault_point();

  [[nodiscard]] MonotonicNs read_clock() const;
  // The simulated time at which this process's clock shows clock_ns.
  [[nodiscard]] MonotonicNs convert_to_world_time(MonotonicNs clock_ns) const;
  [[nodiscard]] bool is_paused() const {
    return is_suspended_ || world_.scheduler.get_time_ns() < resume_ns_;
  }
  [[nodiscard]] bool has_exited() const { return has_exited_; }
  [[nodiscard]] NodeIndex get_node() const { return self_; }
  [[nodiscard]] group::Member& get_member() { return *member_; }
  [[nodiscard]] SimulatedNetwork& get_network() { return network_; }
  [[nodiscard]] SimulatedHost& get_host() { return host_; }
  [[nodiscard]] std::string describe();

 private:
  void schedule_step(MonotonicNs delay_ns);
  void run_steps();
  void run_background_work();

  World& world_;
  NodeIndex self_;
  MonotonicNs clock_offset_ns_;
  std::int64_t clock_percent_;  // The clock's speed.
  SimulatedNetwork network_;
  SimulatedHost host_;
  std::unique_ptr<group::Member> member_;
  MonotonicNs step_ns_ = group::kNeverNs;  // Of the next scheduled step.
  MonotonicNs resume_ns_ = 0;
  bool is_suspended_ = false;  // In the middle of a function.
  bool has_exited_ = false;
  std::uint64_t fault_countdown_ = 0;
  std::function<void()> pending_fault_;
  std::string traced_state_;
};

}  // namespace ftnat::simulation
