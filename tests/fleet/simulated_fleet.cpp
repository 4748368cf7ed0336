#include "tests/fleet/simulated_fleet.h"

#include <fmt/format.h>

#include "fleet/fleet_file.h"

namespace ftnat::fleet {
namespace {

Fleet create_simulated_fleet(const std::filesystem::path& directory, int machine_count, std::string text) {
  text += "\nfleet.route_hook = ['hook']\n";
  for (int index = 0; index < machine_count; ++index)
    text += fmt::format("[[machine]]\nname = 'm{0}'\nhost = 'm{0}'\n", index);
  text +=
      "[[shard]]\nname = 's0'\nnat.inside_prefixes = '100.64.0.0/24'\nnat.external_prefixes = '198.18.0.1'\n"
      "tunnel.gateway = 'gateway:7500'\ndatapath.worker_count = 1\n";
  Fleet fleet = parse_fleet(text, directory / "fleet.toml");
  replace_file(fleet.local.key_file, peer::format_shared_key(peer::generate_shared_key()), 0600);
  return fleet;
}

}  // namespace

class SimulatedFleet::ScheduledLoop : public StepLoop {
 public:
  ScheduledLoop(SimulatedFleet& fleet, std::function<std::uint32_t()> step)
      : fleet_(fleet), step_(std::move(step)), next_step_ns_(fleet.get_now_ns()) {
    fleet_.loops_.push_back(this);
  }
  ~ScheduledLoop() override { fleet_.loops_.remove(this); }

  void request_stop() override { fleet_.loops_.remove(this); }
  [[nodiscard]] MonotonicNs get_next_step_ns() const { return next_step_ns_; }
  void run_step() {
    next_step_ns_ = MonotonicNs{INT64_MAX};  // The other loops run while this step sleeps.
    const std::uint32_t interval_ms = step_();
    next_step_ns_ = fleet_.get_now_ns() + convert_ms_to_ns(interval_ms);
  }

 private:
  SimulatedFleet& fleet_;
  const std::function<std::uint32_t()> step_;
  MonotonicNs next_step_ns_;
};

class SimulatedFleet::MachineEnvironment : public AgentEnvironment {
 public:
  MachineEnvironment(SimulatedFleet& fleet, std::string machine)
      : fleet_(fleet), machine_(std::move(machine)) {}

  [[nodiscard]] MonotonicNs get_monotonic_ns() const override { return fleet_.get_now_ns(); }
  [[nodiscard]] WallTimeMs get_wall_time_ms() const override { return fleet_.clock_.get_wall_time_ms(); }
  std::unique_ptr<StepLoop> start_loop(std::function<std::uint32_t()> step) override {
    return std::make_unique<ScheduledLoop>(fleet_, std::move(step));
  }
  void sleep_until(MonotonicNs time_ns) override {
    if (is_running) fleet_.run_for(time_ns - get_monotonic_ns());
  }
  std::unique_ptr<Etcd> connect_to_etcd(const LocalSettings& /*local*/) override {
    return fleet_.etcd_.connect(is_running);
  }

  std::unique_ptr<NodeProcess> start_node(const FileDescriptor& /*log_file*/,
                                          const std::vector<std::string>& options) override {
    const auto get_option = [&](const char* name) { return *(std::ranges::find(options, name) + 1); };
    const config::Config config = config::load_config(get_option("--config"));
    auto node =
        std::make_unique<NodeModel>(fleet_.group_, config, config::find_node(config, get_option("--node")),
                                    std::ranges::count(options, "--bootstrap") != 0);
    node->is_successor = std::ranges::count(options, "--successor") != 0;
    fleet_.last_node_options = options;
    fleet_.node_start_times_ns.push_back(get_monotonic_ns());
    if (fleet_.do_nodes_exit_at_start) node->crash();
    return node;
  }

  void run_hook(const std::vector<std::string>& command) override {
    if (!is_running) return;
    fleet_.hook_calls.push_back(
        {get_monotonic_ns(), machine_, command.at(1), Epoch{std::stoull(command.at(3))}});
    if (fleet_.is_hook_failing) throw std::runtime_error("exit code 1");
  }

  // The host's disk takes no simulated time, however slow it is.
  DiskTask create_disk_task() override { return DiskTask(std::chrono::hours(1)); }

  bool is_own_host(const std::string& host) override { return host == machine_ || host == fleet_.added_host; }

  bool is_running = true;

 private:
  SimulatedFleet& fleet_;
  const std::string machine_;
};

SimulatedFleet::SimulatedFleet(int machine_count, const std::string& settings)
    : fleet_(create_simulated_fleet(directory_.get_path(), machine_count, settings)) {
  for (const auto& [machine, description] : fleet_.machines) start_agent(machine);
}

SimulatedFleet::~SimulatedFleet() {
  for (auto& [machine, running] : agents_) running.environment->is_running = false;
}

void SimulatedFleet::remove_shard() { store_file(fleet_.text.substr(0, fleet_.text.find("[[shard]]"))); }

void SimulatedFleet::store_file(const std::string& text, FileUse use) {
  store_.refresh();
  const Fleet next = parse_fleet(text, fleet_.path, use);
  if (!store_.write_file(next, store_.get_desired_state().file_version + 1))
    throw std::runtime_error("another file was stored meanwhile");
}

void SimulatedFleet::run_next_step(MonotonicNs end_ns) {
  const auto next = std::ranges::min_element(loops_, {}, &ScheduledLoop::get_next_step_ns);
  const bool is_due = next != loops_.end() && (*next)->get_next_step_ns() <= end_ns;
  clock_.now_ns = is_due ? (*next)->get_next_step_ns() : end_ns;
  group_.update_roles(clock_.now_ns);
  if (is_due) (*next)->run_step();
}

void SimulatedFleet::run_for(MonotonicNs duration_ns) {
  for (const MonotonicNs end_ns = get_now_ns() + duration_ns; get_now_ns() < end_ns;) run_next_step(end_ns);
}

MonotonicNs SimulatedFleet::run_until(const std::function<bool()>& condition) {
  const MonotonicNs start_ns = get_now_ns();
  for (; !condition(); run_for(10 * kMillisecondNs)) {
    if (get_now_ns() - start_ns > 60 * kSecondNs)
      throw std::runtime_error("the condition is false after 60 s");
  }
  return get_now_ns() - start_ns;
}

void SimulatedFleet::run_until_protected() {
  run_until([&] {
    store_.refresh();
    if (!store_.get_desired_state().fleet) return false;
    const std::optional<FleetStatus> status = read_fleet_status(store_);
    return status && status->is_protected && status->shards.at("s0").reason.empty();
  });
}

void SimulatedFleet::start_agent(const std::string& machine, const std::string& local_text) {
  const Fleet& local_fleet =
      local_text.empty() ? fleet_ : local_fleets_.emplace_back(parse_fleet(local_text, fleet_.path));
  std::filesystem::create_directories(fleet_.local.data_directory / machine);
  RunningAgent& running = agents_[machine];
  running.environment = std::make_unique<MachineEnvironment>(*this, machine);
  running.agent = std::make_unique<Agent>(*running.environment, local_fleet, machine);
  running.loop = running.environment->start_loop([&running] { return running.agent->run_step(); });
}

void SimulatedFleet::stop_agent(const std::string& machine) {
  agents_.at(machine).loop.reset();
  agents_.at(machine).agent->stop_members();
  agents_.erase(machine);
}

void SimulatedFleet::crash_machine(const std::string& machine) {
  agents_.at(machine).environment->is_running = false;
  agents_.erase(machine);
}

std::string SimulatedFleet::get_primary_machine() const {
  return group_.find_primary() ? group_.find_primary()->get_host() : "";
}

}  // namespace ftnat::fleet
