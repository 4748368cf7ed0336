// Port forwards, a static address and a deterministic pool come and go under traffic, and a fault follows the
// start of each change.
#include "tests/simulation/pcp_client.h"
#include "tests/simulation/process.h"
#include "tests/simulation/scenario.h"

namespace ftnat::simulation {
namespace {

constexpr std::uint64_t kMappingChangeCount = 5;
constexpr MonotonicNs kMappingChangeTimeoutNs = 30 * kSecondNs;

class MappingFaults {
 public:
  MappingFaults(World& world, RunResult& result) : world_(world), result_(result) {}

  void run() {
    world_.settings.recovers_automatically = false;
    for (std::uint32_t subscriber = 0; subscriber < kInsidePrefix.get_address_count(); ++subscriber)
      world_.packet_checker.expect_mapping({kInsidePrefix.address.value + subscriber}, false);
    world_.traffic.enable_portless_flows();
    world_.settings.allows_pcp = true;
    bootstrap_group(world_);
    pcp_client_->start_requests();
    // Few subscribers, so that a run also removes what it has added.
    const std::array<std::uint64_t, 2> subscribers = {scheduler_.draw_below(7), 7};
    for (; result_.fault_count < kMappingChangeCount; ++result_.fault_count) {
      if (const std::uint64_t choice = scheduler_.draw_below(3); choice < subscribers.size()) {
        start_change({static_cast<std::uint32_t>(kInsidePrefix.address.value + subscribers[choice])});
      } else {
        start_pool_change();
      }
      inject_fault();
      if (!world_.run_until([this] { return world_.operated_process.expired(); }, kMappingChangeTimeoutNs))
        throw Violation("a change of a static mapping does not end");
      wait_for_protection(world_);
      scheduler_.run_for(scheduler_.draw_between(0, kSecondNs));
    }
    wait_for_protection(world_);
    result_.pcp_check_count = pcp_client_->get_checked_count();
  }

 private:
  Process& wait_for_primary() {
    if (!world_.run_until([this] { return world_.find_primary() != nullptr; }, kSecondNs))
      throw Violation("P5: the group has no primary:" + world_.describe_nodes());
    return *world_.find_primary();
  }

  // Those in force, with kStaticAddress.
  static nat::NatSettings get_settings(Process& primary) {
    nat::NatSettings settings = primary.get_components().state.get_policy().get_settings();
    set_external_prefixes(settings, {kExternalPrefix, {kStaticAddress, 32}});
    settings.excluded_addresses = {{kStaticAddress, 32}};
    return settings;
  }

  // Adds the deterministic pool, or lets it drain.
  void start_pool_change() {
    Process& primary = wait_for_primary();
    nat::NatSettings settings = get_settings(primary);
    const std::vector<Ipv4Prefix> default_prefixes = list_default_prefixes(settings);
    const bool is_added = settings.pools.empty();
    nat::SubscriberClass keys = make_class(settings);
    keys.name = keys.pool = "fixed";
    keys.subscribers = {kAssignedSubscribers};
    settings.classes.assign(is_added ? 1 : 0, keys);
    settings.pools.assign(is_added ? 1 : 0, {.name = keys.pool,
                                             .prefixes = {{kAssignedAddress, 32}},
                                             .port_block_size = kAssignedBlockSize,
                                             .allocation = nat::Allocation::kDeterministic});
    set_external_prefixes(settings, default_prefixes);
    world_.trace("node {} {} the deterministic pool", primary.get_node(), is_added ? "adds" : "removes");
    world_.operated_process = primary.weak_from_this();
    world_.packet_checker.begin_assigned_pool_change();
    primary.change_settings(settings, [&world = world_, is_added](const Process::Refusal& refusal) {
      world.operated_process.reset();
      if (is_added && !refusal) world.packet_checker.confirm_assigned_pool();
    });
  }

  // Adds the subscriber's mapping, or removes it.
  void start_change(Ipv4Address inside_address) {
    Process& primary = wait_for_primary();
    const nat::StaticMapping mapping = get_optional_mapping(inside_address);
    const bool is_added =
        std::ranges::count(primary.get_components().state.get_policy().get_static_mappings(), mapping) == 0;
    world_.trace("node {} {} {}", primary.get_node(), is_added ? "adds" : "removes",
                 describe_mapping(mapping));
    world_.packet_checker.expect_mapping(inside_address, std::nullopt);
    world_.operated_process = primary.weak_from_this();
    const auto on_end = [&world = world_, &result = result_, inside_address,
                         is_added](const Process::Refusal& refusal) {
      world.trace("the change: {}", refusal.value_or("in effect"));
      world.operated_process.reset();
      if (refusal) return;
      ++result.operation_count;
      world.packet_checker.expect_mapping(inside_address, is_added);
    };
    if (!mapping.is_static_address()) {
      return primary.change_port_forwards(
          [mapping, is_added](const nat::NatState& /*state*/, GroupTimeMs /*now*/,
                              std::vector<nat::StaticMapping>& forwards) {
            std::erase(forwards, mapping);
            if (is_added) forwards.push_back(mapping);
          },
          on_end);
    }
    nat::NatSettings settings = get_settings(primary);
    settings.static_mappings.assign(is_added ? 1 : 0, mapping);
    primary.change_settings(settings, on_end);
  }

  // While the connections are ended, just after the policy batch is sealed, or after the confirmation.
  void wait_for_fault_time(Process& primary) {
    const nat::NatState& state = primary.get_components().state;
    const primary::LogWriter& writer = primary.get_components().writer;
    const auto policy = state.share_policy();
    const std::uint64_t choice = scheduler_.draw_below(3);
    if (choice == 0) return scheduler_.run_for(scheduler_.draw_scale(kMicrosecondNs, 2 * kSecondNs));
    world_.run_until(
        [&] {
          return world_.operated_process.expired() ||
                 (choice == 1 && (writer.has_appended_policy() || state.share_policy() != policy));
        },
        kMappingChangeTimeoutNs, choice == 1 ? 50 * kMicrosecondNs : kMillisecondNs);
  }

  void inject_fault() {
    const std::shared_ptr<Process> primary = world_.operated_process.lock();
    const NodeIndex node = primary->get_node();
    wait_for_fault_time(*primary);
    switch (scheduler_.draw_below(4)) {
      case 0:
        primary->crash();
        world_.operated_process.reset();
        return world_.start_process(node);
      case 1:  // The old primary undoes its uncommitted batches.
        world_.trace("node {} is cut off", node);
        world_.change_links(node, true, true, [](Link& link) { link.is_cut = true; });
        scheduler_.run_for(scheduler_.draw_between(kRoundNs, 300 * kMillisecondNs));
        return world_.change_links(node, true, true, [](Link& link) { link.is_cut = false; });
      case 2:
        return cut_power();
      default:
        return;
    }
  }

  void cut_power() {
    for (NodeIndex node = 0; node < kGroupSize; ++node) world_.machines[node].process->crash();
    world_.operated_process.reset();
    pcp_client_->handle_power_loss();
    for (NodeIndex node = 0; node < kGroupSize; ++node) world_.start_process(node);
    scheduler_.run_for(2 * kRoundNs);
    if (const auto refusal =
            request_recovery(world_, *world_.machines[0].process, result_, Loss::kConnections))
      throw Violation("P5: a recovery is refused: " + *refusal);
  }

  World& world_;
  RunResult& result_;
  Scheduler& scheduler_ = world_.scheduler;
  std::shared_ptr<PcpClient> pcp_client_ = std::make_shared<PcpClient>(world_);
};

}  // namespace

void run_mapping_faults(World& world, RunResult& result) {
  MappingFaults(world, result).run();
  result.static_use_count = world.packet_checker.get_static_use_count();
  result.assigned_use_count = world.packet_checker.get_assigned_use_count();
  result.portless_use_count = world.packet_checker.get_portless_use_count();
}

}  // namespace ftnat::simulation
