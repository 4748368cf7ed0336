#include "tests/simulation/world.h"

#include "tests/simulation/process.h"

namespace ftnat::simulation {

void World::start(const WorldSettings& world_settings) {
  settings = world_settings;
  offer_packet();
}

void World::offer_packet() {
  const Packet packet = checker.create_packet();
  if (const auto process = steered_process.lock()) process->receive_packet(packet);
  scheduler.schedule(scheduler.draw_between(1, 2 * settings.packet_interval_ns), [this] { offer_packet(); });
}

void World::start_process(NodeIndex node, bool bootstrap) {
  trace("node {} starts", node);
  machines[node].process = std::make_shared<Process>(*this, node);
  machines[node].process->start(bootstrap);
}

Process* World::find_primary() const {
  for (const Machine& machine : machines) {
    if (machine.process && machine.process->get_host().may_emit()) return machine.process.get();
  }
  return nullptr;
}

bool World::is_protected() const {
  return find_primary() != nullptr && std::ranges::all_of(machines, [](const Machine& machine) {
           return machine.process && machine.process->get_member().get_status().is_protected;
         });
}

bool World::run_until(const std::function<bool()>& condition, MonotonicNs timeout_ns) {
  const MonotonicNs end_ns = scheduler.get_time_ns() + timeout_ns;
  while (!condition()) {
    if (scheduler.get_time_ns() >= end_ns) return false;
    scheduler.run_for(2 * group::kMillisecondNs);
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

MonotonicNs World::draw_delay_ns(const Link& link) {
  return settings.delay_ns + link.extra_delay_ns +
         scheduler.draw_between(0, settings.delay_ns / 2 + link.jitter_ns);
}

std::string World::describe_nodes() const {
  std::string text;
  for (const Machine& machine : machines)
    text += "\n  " + (machine.process ? machine.process->describe() : "down");
  return text;
}

}  // namespace ftnat::simulation
