// An operator upgrades, rolls back, finalizes and resizes, while one node at a time restarts or crashes. The
// operator only reacts to a refused start, so a node that starts must be able to follow the log.
#include "primary/upgrade.h"
#include "recovery/state_copy.h"
#include "tests/simulation/process.h"
#include "tests/simulation/scenario.h"

namespace ftnat::simulation {
namespace {

constexpr MonotonicNs kMaxRequestDelayNs = 20 * kMillisecondNs;
constexpr std::uint32_t kMinLimit = 300;  // The traffic never fills it.

// An admin thread of `caller` has one of `node` run `function`, as a RequestForwarder does.
void call_node(World& world, Process& caller, NodeIndex node,
               std::function<void(node::NodeComponents&)> function) {
  caller.get_runner().sleep_for(world.scheduler.draw_between(0, kMaxRequestDelayNs));
  const std::weak_ptr<Process> target = world.machines[node].process;
  if (caller.has_exited() || target.expired()) throw std::runtime_error("it answers no heartbeat");
  const auto error = std::make_shared<std::optional<std::string>>();
  Process& process = *world.machines[node].process;
  process.get_runner().start_thread("admin", [&process, error, function = std::move(function)] {
    try {
      if (!process.has_exited()) function(process.get_components());
      if (!process.has_exited()) error->emplace();
    } catch (const std::runtime_error& exception) {
      error->emplace(exception.what());
    }
  });
  while (!*error && !target.expired() && !caller.has_exited()) caller.get_runner().sleep_for(kMillisecondNs);
  if (*error != "") throw std::runtime_error(error->value_or("the connection was closed"));
}

void wait_for_result(Process& process, std::future<void> result) {
  while (result.wait_for(std::chrono::seconds(0)) != std::future_status::ready && !process.has_exited())
    process.get_runner().sleep_for(kMillisecondNs);
  if (process.has_exited()) throw std::runtime_error("the node has exited");
  result.get();
}

class UpgradeFaults {
 public:
  UpgradeFaults(World& world, RunResult& result) : world_(world), result_(result) {}

  void run_steps() {
    bootstrap_group(world_);
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      if (scheduler_.draw_percent(85)) restart_node(node, /*newest_level=*/1);
      settle_group();
    }
    for (std::uint64_t count = 3 + scheduler_.draw_below(4); count > 0; --count) {
      const std::uint64_t choice = scheduler_.draw_below(10);
      if (choice < 5) start_finalize();
      if (choice >= 7) start_limit_change();
      scheduler_.run_for(scheduler_.draw_between(0, 6 * kMaxRequestDelayNs));
      const NodeIndex node = scheduler_.draw_below(kGroupSize);
      restart_node(node, world_.machines[node].newest_level == 0 || scheduler_.draw_percent(40));
      settle_group();
    }
    restore_service(world_, result_, /*may_need_recovery=*/false);
  }

 private:
  void start_command(const char* name, std::function<void(Process&)> command) {
    Process* const primary = world_.find_primary();
    if (primary == nullptr) return;
    world_.trace("node {} starts {}", primary->get_node(), name);
    world_.operated_process = primary->weak_from_this();
    primary->get_runner().start_thread(
        "admin", [&world = world_, &result = result_, primary, name, command = std::move(command)] {
          try {
            if (!primary->has_exited()) command(*primary);
            ++result.operation_count;
          } catch (const std::runtime_error& error) {
            if (!primary->has_exited()) world.trace("{}: {}", name, error.what());
          }
          if (!primary->has_exited()) world.operated_process.reset();
        });
  }

  void start_finalize() {
    const auto is_upgraded = [](const Machine& machine) { return machine.newest_level == 1; };
    may_refuse_rollback_ |= std::ranges::all_of(world_.machines, is_upgraded);
    is_finalizing_ = true;
    start_command("a finalize", [&world = world_](Process& primary) {
      const auto get_level = [&](NodeIndex node) {
        const auto level = std::make_shared<nat::FormatLevel>();
        call_node(world, primary, node,
                  [level](node::NodeComponents& target) { *level = target.state.layout.format_level; });
        return *level;
      };
      const auto save_level = [&](NodeIndex node, nat::FormatLevel level) {
        call_node(world, primary, node,
                  [level](node::NodeComponents& target) { target.save_minimum_level(level); });
      };
      const auto log_level = [&](nat::FormatLevel level) {
        primary.get_runner().sleep_for(world.scheduler.draw_between(0, 3 * kMaxRequestDelayNs));
        if (!primary.has_exited())
          wait_for_result(primary, primary.get_components().operator_task.raise_format_level(level));
      };
      primary::finalize_upgrade(primary.get_components().state.share_policy()->get_data().format_level,
                                std::array<std::string, kGroupSize>{"0", "1", "2"},
                                {get_level, save_level, log_level});
    });
  }

  // Within the capacities at its start. A node that then restarts with a smaller one must grow by itself.
  void start_limit_change() {
    const std::uint32_t capacity =
        std::ranges::min_element(world_.machines, {}, &Machine::capacity)->capacity;
    const std::uint32_t limit =
        scheduler_.draw_percent(50) ? capacity : kMinLimit + scheduler_.draw_below(capacity - kMinLimit + 1);
    start_command("a change of the limit", [limit](Process& primary) {
      nat::NatSettings settings = primary.get_components().state.share_policy()->get_settings();
      settings.max_connections = limit;
      wait_for_result(primary, primary.get_components().operator_task.change_settings(settings));
    });
  }

  void stop_node(NodeIndex node, bool is_crash) {
    world_.trace("node {} {}", node, is_crash ? "crashes" : "stops");
    is_crash ? world_.machines[node].process->crash_at_any_step()
             : world_.machines[node].process->stop_cleanly();
    is_crash ? wait_for_exit(world_, node) : wait_for_clean_stops(world_);
  }

  void restart_node(NodeIndex node, nat::FormatLevel newest_level) {
    ++result_.fault_count;
    Machine& machine = world_.machines[node];
    const bool is_crash = scheduler_.draw_percent(50);
    stop_node(node, is_crash);
    if (scheduler_.draw_percent(40)) machine.capacity += 200;
    // A new machine with an old release is refused only by its fetch, which no operator here waits for.
    if (is_crash && newest_level == 1 && scheduler_.draw_percent(30)) {
      machine.disk.clear();
      machine.capacity = kMinLimit;
      lacks_minimum_level_[node] = true;
    }
    machine.newest_level =
        lacks_minimum_level_[node] && (may_refuse_rollback_ || is_finalizing_) ? 1 : newest_level;
    may_refuse_rollback_ |= is_finalizing_ && newest_level == 1;
    world_.trace("node {} has level {} and capacity {}", node, machine.newest_level, machine.capacity);
    try {
      world_.start_process(node);
    } catch (const nat::FormatLevelError& error) {
      if (!may_refuse_rollback_)
        throw Violation(std::string("P5: a rollback before any finalize fails: ") + error.what());
      machine.newest_level = 1;
      world_.start_process(node);
    }
  }

  // As run_node() does. Returns whether a node had to start again.
  bool enlarge_tables() {
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      Process& process = *world_.machines[node].process;
      const auto capacity = std::make_shared<std::optional<std::uint32_t>>();
      process.get_runner().start_thread("main", [&process, capacity] {
        try {
          if (!process.has_exited())
            process.get_components().check_group_requirements(process.get_status().role);
          *capacity = 0;
        } catch (const recovery::TableTooSmallError& error) {
          *capacity = error.required_capacity;
        } catch (const nat::FormatLevelError&) {
          *capacity = UINT32_MAX;
        }
      });
      world_.run_until([&] { return capacity->has_value(); }, kSecondNs);
      if (*capacity == UINT32_MAX)
        throw Violation(fmt::format("P5: node {} has started, and cannot apply the log", node));
      if (capacity->value_or(0) == 0) continue;
      stop_node(node, /*is_crash=*/false);
      world_.machines[node].capacity = **capacity;
      world_.start_process(node);
      return true;
    }
    return false;
  }

  void settle_group() {
    const MonotonicNs deadline_ns = scheduler_.get_time_ns() + 5 * kSecondNs;
    for (int settled_count = 0; settled_count < 2 && scheduler_.get_time_ns() < deadline_ns;) {
      scheduler_.run_for(kRoundNs);
      const bool is_settled = !enlarge_tables() && world_.is_protected() && world_.operated_process.expired();
      settled_count = is_settled ? settled_count + 1 : 0;
    }
    is_finalizing_ = false;
    wait_for_protection(world_);
  }

  World& world_;
  RunResult& result_;
  Scheduler& scheduler_ = world_.scheduler;
  bool is_finalizing_ = false;
  bool may_refuse_rollback_ = false;                    // A finalize may have found all three nodes upgraded.
  std::array<bool, kGroupSize> lacks_minimum_level_{};  // It has lost a disk.
};

}  // namespace

void run_upgrade_faults(World& world, RunResult& result) { UpgradeFaults(world, result).run_steps(); }

}  // namespace ftnat::simulation
