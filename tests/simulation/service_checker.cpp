#include "tests/simulation/service_checker.h"

#include "group/messages.h"
#include "tests/simulation/scenario.h"

namespace ftnat::simulation {
namespace {

// The running append and sync, and the packet's own, either of which may close a file and create another.
constexpr MonotonicNs kSyncWaitNs = 8 * kMaxDiskWriteNs;
// A replica passes a batch to its disk within 10 ms. Its commit and its sync each wait for a heartbeat.
constexpr MonotonicNs kReservationWaitNs =
    10 * kMillisecondNs + kSyncWaitNs + 2 * group::kMaxHeartbeatIntervalNs;

}  // namespace

// An inbound packet without a connection waits for a read barrier.
MonotonicNs get_base_delay_ns(const WorldSettings& settings) {
  return 16 * settings.delay_ns + kMillisecondNs + 2 * group::kMaxHeartbeatIntervalNs +
         (settings.waits_for_disk ? kSyncWaitNs : 0);
}

ServiceChecker::ServiceChecker(World& world)
    : world_(world),

      first_id_(world.packet_checker.get_next_packet_id()),
      epoch_count_(world.log_checker.get_epoch_count()),
      fetch_counts_(world.fetch_counts) {}

void ServiceChecker::check_cost(NodeIndex faulty_node, const Allowance& allowance) {
  wait_for_protection(world_);
  world_.scheduler.run_for(2 * kRoundNs);
  wait_for_protection(world_);
  check_traffic_counts(world_, allowance.disk_delay_ns);

  for (NodeIndex node = 0; node < kGroupSize; ++node) check_packets(node, faulty_node, allowance);
  if (world_.log_checker.get_epoch_count() > epoch_count_ + allowance.takeover_count)
    throw Violation("P5: a takeover has no cause");
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    if (world_.fetch_counts[node] > fetch_counts_[node] && !(allowance.allows_fetch && node == faulty_node))
      throw Violation(fmt::format("P5: node {} has fetched a snapshot without a cause", node));
  }
}

MonotonicNs ServiceChecker::get_delay_limit_ns(PacketId id, bool is_at_faulty_node,
                                               const Allowance& allowance) const {
  const Packet& packet = world_.packet_checker.get_packet(id);
  const MonotonicNs arrival_ns = world_.packet_checker.get_outcome(id).arrival_ns;
  const bool needs_reservation = world_.connection_checker.has_waited_for_disk(packet, arrival_ns);
  return get_base_delay_ns(world_.settings) +
         std::max(allowance.delay_ns, is_at_faulty_node ? allowance.faulty_delay_ns : 0) +
         (needs_reservation ? kReservationWaitNs : 0) +
         (needs_reservation || world_.settings.waits_for_disk ? allowance.disk_delay_ns : 0);
}

// A later fragment on another node than its first needs a report, which the fault of either node may lose.
std::optional<MonotonicNs> ServiceChecker::find_start_ns(PacketId id, NodeIndex faulty_node) const {
  const PacketChecker& checker = world_.packet_checker;
  const PacketOutcome& outcome = checker.get_outcome(id);
  if (checker.get_packet(id).part != DatagramPart::kLaterFragment) return outcome.arrival_ns;
  const std::optional<PacketId> first_id = checker.find_first_fragment(id);
  if (!first_id) return std::nullopt;
  const PacketOutcome& first = checker.get_outcome(*first_id);
  if (first.node == outcome.node) return outcome.arrival_ns;
  if (first.node == faulty_node || outcome.node == faulty_node) return std::nullopt;
  return first.end_ns;
}

void ServiceChecker::check_packets(NodeIndex node, NodeIndex faulty_node, const Allowance& allowance) const {
  const bool is_successor =
      node != faulty_node && world_.find_primary() == world_.machines[node].process.get();
  // Otherwise the node is a replica that the router has no reason to use, and its fault must cost nothing.
  const bool is_forwarder = allowance.takeover_count > 0 ||
                            (world_.settings.steering == SteeringMode::kSpread && !world_.settings.is_cold());
  const PacketChecker& checker = world_.packet_checker;
  MonotonicNs outage_start_ns = kNeverNs;
  for (PacketId id = first_id_; id < checker.get_next_packet_id(); ++id) {
    const PacketOutcome outcome = checker.get_outcome(id);
    if (outcome.node != node) continue;
    const bool is_faulty =
        node == faulty_node || (allowance.may_use_withdrawn_nodes && outcome.is_node_withdrawn);
    const MonotonicNs limit_ns = get_delay_limit_ns(id, is_faulty, allowance);
    const std::optional<MonotonicNs> start_ns = find_start_ns(id, faulty_node);
    if (!start_ns || outcome.end_ns - *start_ns <= limit_ns) continue;

    const bool is_at_fault =
        is_faulty && (outcome.is_stray ? allowance.steering_ns > 0 || allowance.allows_loss
                                       : allowance.steering_ns > 0 && is_forwarder);
    if (outcome.end_ns == kNeverNs && !(is_at_fault && allowance.allows_loss && !is_successor))
      throw Violation(fmt::format("P5: packet {} was lost at node {}", id, node));
    if (!is_at_fault && outcome.end_ns - *start_ns > limit_ns + allowance.peer_delay_ns) {
      throw Violation(fmt::format("P5: packet {} took {} us at node {}, which exceeds {} us", id,
                                  (outcome.end_ns - outcome.arrival_ns) / kMicrosecondNs, node,
                                  limit_ns / kMicrosecondNs));
    }
    if (outcome.is_stray) continue;
    outage_start_ns = std::min(outage_start_ns, outcome.arrival_ns);
    if (outcome.arrival_ns - outage_start_ns > allowance.steering_ns) {
      throw Violation(fmt::format("P5: packet {} still goes to the faulty node {} after {} us", id, node,
                                  allowance.steering_ns / kMicrosecondNs));
    }
  }
}

}  // namespace ftnat::simulation
