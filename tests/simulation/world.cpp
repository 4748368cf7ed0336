#include "tests/simulation/world.h"

#include "tests/simulation/process.h"

namespace ftnat::simulation {

nat::NatSettings create_nat_settings(std::uint16_t denied_port_count) {
  nat::NatSettings settings{.external_prefixes = {kExternalPrefix},
                            .timeouts = {.tcp_established_ms = kFlowTimeoutMs,
                                         .tcp_transitory_ms = kFlowTimeoutMs,
                                         .tcp_closed_ms = kClosedTcpTimeoutMs,
                                         .udp_ms = kFlowTimeoutMs,
                                         .dns_ms = kFlowTimeoutMs,
                                         .icmp_ms = kFlowTimeoutMs,
                                         .port_block_quarantine_ms = 10}};
  if (denied_port_count > 0) {
    const auto last_port = static_cast<std::uint16_t>(kFirstDeniedPort + denied_port_count - 1);
    settings.firewall_rules = {{.destination_ports = {{kFirstDeniedPort, last_port}}}};
  }
  return settings;
}

void World::start(const WorldSettings& world_settings) {
  settings = world_settings;
  offer_packet();
}

void World::offer_packet() {
  test::ByteVector frame =
      packet_checker.record_arrival(traffic.create_packet(packet_checker.get_denied_port_count()));
  if (const auto process = steered_process.lock()) process->receive_frame(std::move(frame));
  scheduler.schedule(scheduler.draw_between(1, 2 * settings.packet_interval_ns), [this] { offer_packet(); });
}

void World::start_process(NodeIndex node, bool bootstrap) {
  trace("node {} starts", node);
  machines[node].process = std::make_shared<Process>(*this, node, bootstrap);
}

void World::remove_process(Process& process) {
  Machine& machine = machines[process.get_node()];
  exited_processes_.push_back(
      std::move(machine.process.get() == &process ? machine.process : machine.replaced));
  scheduler.schedule(0, [this] { exited_processes_.clear(); });
}

Process* World::find_primary() const {
  for (const Machine& machine : machines) {
    if (machine.process && machine.process->get_host().may_emit()) return machine.process.get();
  }
  return nullptr;
}

bool World::is_protected() const {
  return find_primary() != nullptr && std::ranges::all_of(machines, [](const Machine& machine) {
           return machine.process && machine.process->get_status().is_protected;
         });
}

bool World::run_until(const std::function<bool()>& condition, MonotonicNs timeout_ns,
                      MonotonicNs interval_ns) {
  const MonotonicNs end_ns = scheduler.get_time_ns() + timeout_ns;
  while (!condition()) {
    if (scheduler.get_time_ns() >= end_ns) return false;
    scheduler.run_for(interval_ns);
  }
  return true;
}

void World::change_links(NodeIndex node, bool is_outgoing, bool is_incoming,
                         const std::function<void(Link&)>& change) {
  for (NodeIndex peer = 0; peer < kGroupSize; ++peer) {
    if (is_outgoing) change(links[node][peer]);
    if (is_incoming) change(links[peer][node]);
  }
}

std::string World::describe_nodes() const {
  std::string text;
  for (const Machine& machine : machines)
    text += "\n  " + (machine.process ? machine.process->describe() : "down");
  return text;
}

}  // namespace ftnat::simulation
