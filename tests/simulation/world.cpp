#include "tests/simulation/world.h"

#include "tests/simulation/process.h"

namespace ftnat::simulation {

namespace {

// Changes what the checkers cannot tell apart: the classes and the pool of the subscribers with traffic, and
// an inside prefix and an external address without traffic, which come and go.
void add_pools_and_classes(nat::NatSettings& settings, std::uint16_t version) {
  constexpr Ipv4Prefix kIdleInsidePrefix{{0x0A000000}, 30};
  constexpr Ipv4Prefix kIdleExternalPrefix{{0xC6120100}, 32};
  const bool has_named_pool = version % 3 == 2;
  if (version % 2 == 1) settings.inside_prefixes.insert(settings.inside_prefixes.begin(), kIdleInsidePrefix);
  if (has_named_pool) {
    settings.pools = {{.name = "used", .prefixes = {kExternalPrefix}, .port_block_size = kPortBlockSize}};
    settings.port_block_size = 2 * kPortBlockSize;
    set_external_prefixes(settings, {kIdleExternalPrefix});
  }
  const Ipv4Prefix moving_pair{{kInsidePrefix.address.value + version % 4 * 2}, 31};
  for (const Ipv4Prefix& prefix : {kInsidePrefix, moving_pair}) {
    if (prefix == kInsidePrefix && !has_named_pool) continue;
    nat::SubscriberClass& keys = settings.classes.emplace_back(make_class(settings));
    keys.log_connections = (version + settings.classes.size()) % 2 == 0;
    keys.name = prefix == kInsidePrefix ? "all" : fmt::format("pair-{}", version % 5);
    keys.subscribers = {prefix};
    if (prefix == kInsidePrefix && settings.nat64.is_enabled()) keys.ipv6_subscribers = {kIpv6InsidePrefix};
    if (has_named_pool) keys.pool = "used";
    // The traffic has one remote address.
    if (keys.filtering != nat::Filtering::kAddressAndPortDependent)
      keys.filtering =
          version % 2 == 0 ? nat::Filtering::kAddressDependent : nat::Filtering::kEndpointIndependent;
  }
}

}  // namespace

nat::NatSettings create_nat_settings(std::uint16_t denied_port_count, nat::Filtering filtering,
                                     bool has_ipv6) {
  nat::NatSettings settings{.inside_prefixes = {kInsidePrefix},
                            .external_prefixes = {kExternalPrefix},
                            .port_block_size = kPortBlockSize,
                            .filtering = filtering,
                            .timeouts = {.tcp_established_ms = kFlowTimeoutMs,
                                         .tcp_transitory_ms = kFlowTimeoutMs,
                                         .tcp_closed_ms = kClosedTcpTimeoutMs,
                                         .udp_ms = kFlowTimeoutMs,
                                         .dns_ms = kFlowTimeoutMs,
                                         .icmp_ms = kFlowTimeoutMs,
                                         .port_block_quarantine_ms = 10}};
  settings.max_connections = 512;
  // The tables are so small that their slots are reused. A reload changes their sizes.
  if (has_ipv6) {
    settings.nat64 = {.prefix = kNat64Prefix,
                      .inside_prefixes = {kIpv6InsidePrefix},
                      .max_subscribers = 3U + denied_port_count % 2,
                      .max_hosts = 8U + denied_port_count % 3 * 4};
  }
  if (denied_port_count > 0) {
    const auto last_port = static_cast<std::uint16_t>(kFirstDeniedPort + denied_port_count - 1);
    settings.firewall_rules = {{.destination_ports = {{kFirstDeniedPort, last_port}}}};
    add_pools_and_classes(settings, denied_port_count);
  }
  return settings;
}

void World::start(const WorldSettings& world_settings) {
  settings = world_settings;
  if (settings.has_ipv6) traffic.enable_ipv6();
  far_end.configure_router(settings.steering, settings.limits);
  packet_checker.set_filters_ports(settings.filtering == nat::Filtering::kAddressAndPortDependent);
  count_checker.set_counts_first(settings.holds_all_packets);
  offer_packet();
}

void World::handle_recovery(Loss loss) {
  packet_checker.handle_recovery(loss);
  const bool keeps_counts =
      loss == Loss::kUnusedBatches && settings.holds_all_packets && settings.waits_for_disk;
  if (!keeps_counts && packet_checker.get_emitted_count() > 0) count_checker.allow_any_loss();
}

// A router hashes each direction separately, and a fragment without its ports. Some routers do use those of a
// first fragment, as this one does for every other datagram.
void World::send_packet(Packet packet) {
  if (packet.side == disconnected_side) return;
  const test::PacketSpec& spec = packet.spec;
  std::uint32_t hash = spec.source.address.value * 31 + spec.destination.address.value;
  if (packet.part == DatagramPart::kWhole ||
      (packet.part == DatagramPart::kFirstFragment && spec.identification % 2 == 0))
    hash = (hash * 31 + spec.source.port) * 31 + spec.destination.port;
  const port::ForwarderSet forwarders = far_end.update_forwarders();
  const bool is_stray = stray_node || forwarders.is_empty() || scheduler.draw_percent(settings.stray_percent);
  const NodeIndex node =
      is_stray ? stray_node.value_or(scheduler.draw_below(kGroupSize)) : forwarders.select_node(hash);
  const std::size_t worker_index =
      scheduler.draw_percent(20) ? scheduler.draw_below(kWorkerCount) : hash % kWorkerCount;

  count_checker.record_arrival(packet.count_legs());
  test::ByteVector frame =
      packet_checker.record_arrival(std::move(packet), node, is_stray || far_end.has_stale_heartbeat(node),
                                    !is_stray && far_end.is_withdrawn(node));
  trace_packet(PacketChecker::read_packet_id(frame), is_stray ? "strays" : "arrives");
  const Machine& machine = machines[node];
  const bool reaches_old_machine = is_stray && machine.replaced && scheduler.draw_percent(50);
  if (const auto process = reaches_old_machine ? machine.replaced : machine.process)
    process->receive_frame(std::move(frame), worker_index);
}

void World::trace_packet(PacketId id, std::string_view event) const {
  if (!settings.are_packets_traced) return;
  const Packet& packet = packet_checker.get_packet(id);
  const bool is_tcp = packet.spec.protocol == packet::Protocol::kTcp;
  trace("packet {} {} at node {}: {} to {}, TCP flags {:#x}, part {}", id, event,
        packet_checker.get_outcome(id).node, to_string(packet.spec.source),
        to_string(packet.spec.destination), is_tcp ? packet.spec.tcp_flags : 0,
        static_cast<int>(packet.part));
}

void World::schedule_reply(Packet reply) {
  if (is_traffic_paused) return;
  scheduler.schedule(scheduler.draw_scale(kMicrosecondNs, kMillisecondNs),
                     [this, reply = std::move(reply)] { send_packet(reply); });
}

void World::offer_packet() {
  if (!is_traffic_paused) {
    for (Packet& packet : traffic.create_packets(packet_checker.get_denied_port_count()))
      send_packet(std::move(packet));
  }
  scheduler.schedule(scheduler.draw_between(1, 2 * settings.packet_interval_ns), [this] { offer_packet(); });
}

void World::start_process(NodeIndex node, bool bootstrap) {
  trace("node {} starts", node);
  Machine& machine = machines[node];
  if (machine.replaced && machine.replaced->get_run_record() == machine.run_record.get())
    reboot_machine(node);
  recovery_checker.record_start(node, machine.replaced || machine.disk != machine.last_disk);
  machine.process = std::make_shared<Process>(*this, node, bootstrap);
}

void World::reboot_machine(NodeIndex node) {
  trace("the machine of node {} reboots", node);
  machines[node].run_record = std::make_shared<group::RunRecord>();
}

void World::remove_process(Process& process) {
  Machine& machine = machines[process.get_node()];
  exited_processes_.push_back(
      std::move(machine.process.get() == &process ? machine.process : machine.replaced));
  scheduler.schedule(0, [this] { exited_processes_.clear(); });
}

Process* World::find_primary() const {
  for (const Machine& machine : machines) {
    if (!machine.process) continue;
    const ObservedHost& host = machine.process->get_host();
    if (host.get_writable_epoch() >= std::max<Epoch>(log_checker.get_committed_position().epoch, 1) &&
        host.has_lease() && machine.process->get_status().is_serving)
      return machine.process.get();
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
