#include "tests/simulation/scenario.h"

#include <spdlog/spdlog.h>

#include "tests/mutants/mutant_switch.h"
#include "tests/simulation/process.h"
#include "tests/simulation/service_checker.h"

namespace ftnat::simulation {
namespace {

WorldSettings draw_settings(Scheduler& scheduler, Schedule schedule) {
  WorldSettings settings{
      .delay_ns = scheduler.draw_scale(8 * kMicrosecondNs, 700 * kMicrosecondNs),
      .packet_interval_ns = scheduler.draw_scale(500 * kMicrosecondNs, 3 * kMillisecondNs),
      .max_replay_ns =
          scheduler.draw_percent(70) ? 0 : scheduler.draw_scale(kMillisecondNs, 600 * kMillisecondNs),
      .log_bytes = scheduler.draw_size(32 << 10, 256 << 10),
      .election_timeout_ms =
          static_cast<std::uint32_t>(scheduler.draw_percent(40) ? 0 : 4 + scheduler.draw_below(7)),
      .steering = scheduler.draw_percent(50) ? SteeringMode::kPrimary : SteeringMode::kSpread,
      .stray_percent = std::array{0U, 5U, 30U, 100U}[scheduler.draw_below(4)],
      .filtering = scheduler.draw_percent(70) ? nat::Filtering::kAddressAndPortDependent
                                              : nat::Filtering::kEndpointIndependent,
      .has_drift = scheduler.draw_percent(70),
      .is_fence_visible = scheduler.draw_percent(20),
      .waits_for_disk = scheduler.draw_percent(20),
      .holds_all_packets = scheduler.draw_percent(20)};
  // Faults outlast a short lease more often, but the limits on their cost hold only with the real one.
  if (schedule != Schedule::kSingleFaults && scheduler.draw_percent(70)) {
    const MonotonicNs read_lease_ns = scheduler.draw_between(120 * kMillisecondNs, 200 * kMillisecondNs);
    settings.limits = {read_lease_ns, read_lease_ns * 3 / 2};
  }
  if (schedule == Schedule::kSingleFaults) {
    settings.log_bytes += 512 << 10;  // A real log has many seconds of batches.
    if (settings.is_cold()) settings.stray_percent = settings.election_timeout_ms = 0;
  }
  return settings;
}

void restore_heartbeats(World& world, NodeIndex node, std::size_t epoch_count, MonotonicNs deadline_ns) {
  if (world.log_checker.get_epoch_count() > epoch_count || world.scheduler.get_time_ns() >= deadline_ns)
    return world.change_links(node, true, false, [](Link& link) { link.drops_datagrams = false; });
  world.scheduler.schedule(kMillisecondNs / 2,
                           [=, &world] { restore_heartbeats(world, node, epoch_count, deadline_ns); });
}

// Returns the function that ends the operation.
auto begin_operation(World& world, Process& process, RunResult& result, const char* name,
                     std::function<void()> on_success) {
  world.operated_process = process.weak_from_this();
  world.trace("node {} starts a {}", process.get_node(), name);
  return [&world, &result, name, on_success = std::move(on_success)](const Process::Refusal& refusal) {
    world.trace("{}: {}", name, refusal.value_or("in effect"));
    world.operated_process.reset();
    if (refusal) return;
    ++result.operation_count;
    on_success();
  };
}

// The counters of `process` must have exactly the batches that it has folded, whatever it has undone.
void check_counters(World& world, Process& process) {
  const node::NodeComponents& components = process.get_components();
  const std::uint64_t expected_count = world.log_checker.get_committed_batch().packet_count;
  const BatchIndex batch = world.log_checker.get_committed_position().batch;
  world.run_until(
      [&] {
        return components.follower.state.has_valid_rows() &&
               components.follower.dispatcher.get_folded_batch() >= batch;
      },
      kSecondNs);
  std::uint64_t count = 0;
  for (std::uint32_t subscriber = 0; subscriber < components.state.subscribers.get_slot_count();
       ++subscriber) {
    for (const Side side : {Side::kInside, Side::kOutside})
      count += components.state.counters.load(nat::get_traffic_counter(subscriber, side)).packet_count;
  }
  if (count < expected_count || count > world.log_checker.get_committed_batch().packet_count)
    throw Violation(fmt::format("P2: node {} counts {} packets, and its log {}", process.get_node(), count,
                                expected_count));
}

}  // namespace

void bootstrap_group(World& world) {
  const WorldSettings& settings = world.settings;
  world.trace("delay {} us, replay {} us, log {} bytes, waits_for_disk {}, holds_all_packets {}",
              settings.delay_ns / kMicrosecondNs, settings.max_replay_ns / kMicrosecondNs, settings.log_bytes,
              settings.waits_for_disk, settings.holds_all_packets);
  world.trace("read lease {} us, election timeout {} ms, steering {}, {}% stray packets",
              settings.limits.read_lease_ns / kMicrosecondNs, settings.election_timeout_ms,
              settings.steering == SteeringMode::kSpread ? "spread" : "primary", settings.stray_percent);
  const NodeIndex first = world.scheduler.draw_below(kGroupSize);
  const NodeIndex bootstrapper = world.scheduler.draw_below(kGroupSize);
  for (NodeIndex offset = 0; offset < kGroupSize; ++offset) {
    const NodeIndex node = (first + offset) % kGroupSize;
    world.scheduler.run_for(world.scheduler.draw_scale(10 * kMicrosecondNs, 2 * kRoundNs));
    world.start_process(node, node == bootstrapper || world.scheduler.draw_percent(50));
  }
  wait_for_protection(world);
}

void wait_for_protection(World& world) {
  const std::uint64_t emitted_count = world.packet_checker.get_emitted_count();
  const auto is_serving = [&] {
    return world.packet_checker.get_emitted_count() > emitted_count && world.is_protected();
  };
  if (!world.run_until(is_serving, 3000 * kMillisecondNs)) {
    throw Violation("P5: the group does not become protected:" + world.describe_nodes());
  }
}

// A message with one small batch has 72 bytes, and an Ack 56. The log has at least 10,000 bytes a second.
Link create_half_working_link(LinkFault fault) {
  if (fault == LinkFault::kLoss) return {.loss_percent = 20};
  if (fault == LinkFault::kSmallMtu) return {.max_message_bytes = 100};
  return {.byte_ns = 200 * kMicrosecondNs};
}

MonotonicNs measure_commit_delay(World& world, MonotonicNs duration_ns) {
  Scheduler& scheduler = world.scheduler;
  std::map<LogPosition, MonotonicNs> seal_times_ns;
  MonotonicNs served_ns = scheduler.get_time_ns();
  MonotonicNs longest_ns = 0;
  for (const MonotonicNs end_ns = served_ns + duration_ns; scheduler.get_time_ns() < end_ns;
       scheduler.run_for(kMillisecondNs)) {
    const MonotonicNs now_ns = scheduler.get_time_ns();
    if (Process* primary = world.find_primary()) {
      served_ns = now_ns;
      seal_times_ns.try_emplace(primary->get_components().log.get_position(), now_ns);
    }
    seal_times_ns.erase(seal_times_ns.begin(),
                        seal_times_ns.upper_bound(world.log_checker.get_committed_position()));
    longest_ns =
        std::max(longest_ns, now_ns - (seal_times_ns.empty() ? served_ns : seal_times_ns.begin()->second));
  }
  return longest_ns;
}

std::string draw_task_name(Scheduler& scheduler, Process& process) {
  const std::vector<std::string> names = scheduler.draw_percent(40)
                                             ? std::vector<std::string>{"worker", "worker-0", "replay"}
                                             : process.get_runner().get_task_names();
  return names[scheduler.draw_below(names.size())];
}

void inject_disk_fault(World& world, Process& process, MonotonicNs duration_ns) {
  const std::uint64_t choice = world.scheduler.draw_below(3);
  world.trace("the disk of node {} {} for {} us", process.get_node(),
              std::array{"hangs", "is full", "fails"}[choice], duration_ns / kMicrosecondNs);
  if (choice == 0) process.stall_disk(duration_ns);
  if (choice == 1) process.fail_disk(ENOSPC, 100, duration_ns);
  if (choice == 2) process.fail_disk(EIO, 20, duration_ns);
}

void wait_for_exit(World& world, NodeIndex node) {
  if (!world.run_until([&] { return !world.machines[node].process; }, 1000 * kMillisecondNs)) {
    throw Violation("a node does not stop:" + world.describe_nodes());
  }
}

void wait_for_clean_stops(World& world) {
  constexpr MonotonicNs kIntervalNs = 2 * kMillisecondNs;
  const auto has_process = [&](const auto& predicate) {
    return std::ranges::any_of(world.machines, [&](const Machine& machine) {
      return machine.process && predicate(*machine.process);
    });
  };
  const auto is_stopping = [](Process& process) { return process.has_stop_signal(); };
  const auto is_stopping_primary = [](Process& process) {
    return process.has_stop_signal() && process.get_status().role == group::Role::kPrimary;
  };
  const auto is_replaying = [](Process& process) { return process.get_host().is_in_cold_replay(); };
  const auto is_fetching = [](Process& process) {
    return process.get_host().get_state_status() == group::StateStatus::kLoading;
  };
  MonotonicNs remaining_handover_ns = 6 * kSecondNs;
  MonotonicNs remaining_fetch_ns = 20 * kSecondNs;
  MonotonicNs remaining_ns = kSecondNs;
  for (; has_process(is_stopping); world.scheduler.run_for(kIntervalNs)) {
    if (remaining_handover_ns > 0 && has_process(is_replaying) && has_process(is_stopping_primary)) {
      remaining_handover_ns -= kIntervalNs;
    } else if (remaining_fetch_ns > 0 && has_process(is_fetching)) {
      remaining_fetch_ns -= kIntervalNs;
    } else if (remaining_ns > 0) {
      remaining_ns -= kIntervalNs;
    } else {
      throw Violation("a node does not stop:" + world.describe_nodes());
    }
  }
}

void force_election(World& world, NodeIndex primary) {
  world.trace("node {} is deposed", primary);
  world.change_links(primary, true, false, [](Link& link) { link.drops_datagrams = true; });
  restore_heartbeats(world, primary, world.log_checker.get_epoch_count(),
                     world.scheduler.get_time_ns() + kMaxOutageNs);
}

void start_reload(World& world, Process& process, RunResult& result) {
  if (!world.operated_process.expired()) return;
  const std::uint16_t denied_port_count = world.packet_checker.begin_reload();
  const nat::NatSettings settings =
      create_nat_settings(denied_port_count, world.settings.filtering, world.settings.has_ipv6);
  process.change_settings(
      settings, begin_operation(world, process, result, "reload", [&world, denied_port_count, settings] {
        if (!world.packet_checker.confirm_reload(denied_port_count)) return;
        for (const Machine& machine : world.machines) {
          if (!machine.process || !machine.process->get_host().has_lease()) continue;
          const node::NodeComponents& components = machine.process->get_components();
          if (components.follower.state.has_valid_rows() &&
              components.state.get_policy().get_settings() != settings)
            throw Violation("P2: a node forwards without a confirmed reload: " + machine.process->describe());
        }
      }));
}

void start_termination(World& world, Process& process, RunResult& result) {
  if (!world.operated_process.expired()) return;
  const Flow flow = world.traffic.draw_udp_flow();
  const LogPosition start = process.get_components().log.get_position();
  world.packet_checker.close_flow(flow);
  process.terminate_connection(flow.get_outbound_key(),
                               begin_operation(world, process, result, "termination", [&world, flow, start] {
                                 world.connection_checker.confirm_termination(flow, start);
                               }));
}

std::optional<std::string> start_recovery(World& world, group::Member& member, RunResult& result, Loss loss) {
  auto refusal = member.request_recover();
  // Wall clocks that start anywhere can leave a history unordered with that of an earlier, lossy recovery.
  if (loss == Loss::kEverything && result.recovery_count + world.recovery_checker.get_recovery_count() > 0 &&
      refusal && refusal->find("--from") != std::string::npos) {
    for (NodeIndex source = 0; refusal && source < kGroupSize; ++source)
      refusal = member.request_recover(source);
  }
  world.trace("recover: {}", refusal.value_or("accepted"));
  if (refusal) return refusal;
  ++result.recovery_count;
  world.log_checker.allow_loss(loss, world.scheduler.get_time_ns() + 2 * kSecondNs);
  return std::nullopt;
}

std::optional<std::string> request_recovery(World& world, Process& process, RunResult& result, Loss loss) {
  if (process.is_paused()) return "paused";
  return process.call_member(
      [&, loss](group::Member& member) { return start_recovery(world, member, result, loss); });
}

void wait_for_automatic_recovery(World& world) {
  if (!world.settings.recovers_automatically) return;
  const auto has_primary = [&] { return world.find_primary() != nullptr; };
  for (int second = 0; second < 300 && !world.run_until(has_primary, kSecondNs); ++second) {
    const std::string description = world.describe_nodes();
    if (description.find("automatic recovery is") == std::string::npos && !has_primary()) {
      if (world.run_until(has_primary, kSecondNs) || world.describe_nodes() == description) return;
    }
  }
}

void restore_service(World& world, RunResult& result, bool may_need_recovery) {
  const auto wait_for_primary = [&] {
    return world.run_until([&] { return world.find_primary() != nullptr; },
                           world.settings.max_replay_ns + 800 * kMillisecondNs);
  };
  world.scheduler.run_for(4 * kRoundNs);
  if (may_need_recovery) wait_for_automatic_recovery(world);
  if (may_need_recovery && !wait_for_primary()) {
    if (world.describe_nodes().find("ftnat recover") == std::string::npos) {
      throw Violation("P5: service has stopped, and no status says why:" + world.describe_nodes());
    }
    const std::shared_ptr<Process>& process = world.machines[world.scheduler.draw_below(kGroupSize)].process;
    const std::uint64_t disk_load_count = world.disk_load_count;
    if (process && request_recovery(world, *process, result).value_or("").find("load their disks") !=
                       std::string::npos) {
      for (NodeIndex node = 0; node < kGroupSize; ++node) {
        world.machines[node].process->crash();
        world.start_process(node);
      }
      world.scheduler.run_for(2 * kRoundNs);
      request_recovery(world, *process, result);
    }
    // The command repeats its request once a node has loaded its disk.
    if (!wait_for_primary() && process && world.disk_load_count != disk_load_count) {
      request_recovery(world, *process, result);
    }
  }
  wait_for_protection(world);
  if (result.recovery_count + world.recovery_checker.get_recovery_count() == 0) check_traffic_counts(world);
}

void check_traffic_counts(World& world, MonotonicNs extra_delay_ns) {
  world.is_traffic_paused = true;
  for (std::uint64_t count = 0; std::exchange(count, world.packet_checker.get_emitted_count()) !=
                                world.packet_checker.get_emitted_count();)
    world.scheduler.run_for(get_base_delay_ns(world.settings) + kRoundNs + extra_delay_ns);
  world.count_checker.settle_counts();
  world.counts_settled_ns = world.scheduler.get_time_ns();
  for (const Machine& machine : world.machines) check_counters(world, *std::shared_ptr(machine.process));
  world.is_traffic_paused = false;
}

void check_equal_counters(World& world) {
  const auto list_counts = [&](NodeIndex node) {
    const nat::CounterTable& counters = world.machines[node].process->get_components().state.counters;
    std::vector<std::pair<std::uint64_t, std::uint64_t>> counts;
    for (std::uint32_t index = 0; index < counters.get_slot_count(); ++index)
      counts.emplace_back(counters.load(index).packet_count, counters.load(index).byte_count);
    return counts;
  };
  world.is_traffic_paused = true;
  world.scheduler.run_for(4 * kRoundNs);
  if (!world.run_until([&] { return list_counts(0) == list_counts(1) && list_counts(0) == list_counts(2); },
                       2 * kSecondNs, 4 * kRoundNs))
    throw Violation("P2: the nodes have different counters");
  world.is_traffic_paused = false;
}

void change_disk(World& world, NodeIndex node, const DiskImage& backup) {
  Scheduler& scheduler = world.scheduler;
  DiskImage& disk = world.machines[node].disk;
  const std::uint64_t choice = scheduler.draw_below(5);
  world.trace("node {} has a {} disk", node, std::array{"kept", "new", "stale", "corrupt", "copied"}[choice]);
  if (choice == 1) disk.clear();
  if (choice == 2) disk = backup;
  if (choice == 4) disk = copy_files(backup);
  for (auto& [name, file] : disk) {
    if (choice == 3 && !file.bytes.empty() && scheduler.draw_percent(50)) {
      file.bytes[scheduler.draw_below(file.bytes.size())] ^= 1U << scheduler.draw_below(8);
    }
  }
}

RunResult run_seed(std::uint64_t seed, std::string_view mutation, TraceLevel trace_level, bool has_ipv6) {
  const bool is_traced = trace_level != TraceLevel::kNone;
  spdlog::set_level(is_traced ? spdlog::level::debug : spdlog::level::off);
  if (is_traced) spdlog::set_pattern("                 log: %v");
  const mutants::ScopedMutant mutant(mutation);
  RunResult result;
  World world(seed);
  try {
    WorldSettings settings = draw_settings(world.scheduler, static_cast<Schedule>(seed % kScheduleCount));
    settings.has_mixed_rules = seed % 7 == 6;
    settings.executes_records = seed % 3 != 0;
    settings.row_check_interval_ms = seed % 11 < 4 ? 50 : 0;
    settings.recovers_automatically = seed % 101 < 80;
    settings.has_run_records = seed % 103 % 4 != 0;
    settings.skips_rows = seed % 107 < 64;
    settings.writes_log_checkpoints = settings.skips_rows && seed % 113 < 80;
    settings.extra_stream_count = seed % 127 % 2 == 0 ? 2 : 0;
    settings.is_traced = is_traced;
    settings.has_ipv6 = has_ipv6;
    settings.are_packets_traced = trace_level >= TraceLevel::kPackets;
    if (seed % 109 < 36 || (seed >= kFirstUpgradeSeed && seed < kFirstMappingSeed)) {
      for (Machine& machine : world.machines) machine.newest_level = 0;
    }
    world.start(settings);
    constexpr std::array<void (*)(World&, RunResult&), kScheduleCount> kSchedules = {
        run_single_faults, run_overlapping_faults, run_partition_rounds, run_scripted_faults,
        run_power_losses};
    if (seed >= kFirstTailSeed) {
      run_tail_faults(world, result);
    } else if (seed >= kFirstMappingSeed) {
      run_mapping_faults(world, result);
    } else if (seed >= kFirstUpgradeSeed) {
      run_upgrade_faults(world, result);
    } else if (seed >= kFirstStartSeed) {
      run_start_faults(world, result);
    } else if (seed >= kFirstRecoverySeed) {
      run_recovery_faults(world, result);
    } else {
      (seed >= kFirstHistorySeed ? run_history_faults : kSchedules.at(seed % kScheduleCount))(world, result);
    }
  } catch (const Violation& violation) {
    result.violation = violation.what();
  }
  result.emitted_count = world.packet_checker.get_emitted_count();
  result.epoch_count = world.log_checker.get_epoch_count();
  result.automatic_recovery_count = world.recovery_checker.get_recovery_count();
  result.truncation_count = world.truncation_count;
  for (const std::uint64_t count : world.tail_fetch_counts) result.tail_fetch_count += count;
  result.simulated_ns = world.scheduler.get_time_ns();
  result.last_random_word = world.scheduler.draw_word();
  return result;
}

}  // namespace ftnat::simulation
