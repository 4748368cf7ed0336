#include "tests/simulation/process.h"

#include "config/log_size.h"
#include "node/supersession_marker.h"

namespace ftnat::simulation {
namespace {

nat::NatSettings create_first_settings(const WorldSettings& settings) {
  nat::NatSettings result = create_nat_settings(0, settings.filtering, settings.has_ipv6);
  result.pcp = settings.allows_pcp;
  return result;
}

constexpr std::uint64_t kMaxFaultPointsSkipped = 60;
constexpr std::uint64_t kPreemptionPercent = 2;
constexpr MonotonicNs kMaxPreemptionNs = 16 * kMicrosecondNs;

config::Config create_config(const WorldSettings& settings) {
  return {
      .layout = {.max_connections = 512},
      .nat = create_first_settings(settings),
      .replication = {.enabled = settings.is_replicated,
                      .output_commit = settings.holds_all_packets ? config::OutputCommit::kAll
                                                                  : config::OutputCommit::kDependency,
                      .standby = settings.max_replay_ns == 0 ? config::Standby::kHot : config::Standby::kCold,
                      .replay = settings.executes_records ? config::Replay::kExecute : config::Replay::kApply,
                      .lease_ms = settings.election_timeout_ms,
                      .worker_stall_timeout_ms = settings.worker_stall_timeout_ms,
                      .cold_snapshot_interval_ms = 200,
                      .row_check_interval_ms = settings.row_check_interval_ms,
                      .disk_snapshot_interval_s = 1,
                      .disk_sync_interval_ms = settings.disk_sync_interval_ms,
                      .wait_for_disk = settings.waits_for_disk,
                      .automatic_recovery = settings.recovers_automatically},
      .datapath = {.worker_count = kWorkerCount, .busy_poll_us = 0},
      .nodes = {{"node 0"}, {"node 1"}, {"node 2"}}};
}

}  // namespace

Process::Process(World& world, NodeIndex self, bool bootstrap)
    : world_(world),
      self_(self),
      clock_(
          world.scheduler, world.settings.has_drift, [this] { reach_fault_point(); },
          [this] {
            if (runner_.is_on_thread()) runner_.note_clock_reading();
            reach_fault_point();
          }),
      runner_(
          world.scheduler, clock_, [this] { handle_thread_switch(); }, [this] { reach_fault_point(); },
          [this] {
            if (world_.settings.are_hosts_observed) host_->prepare_for_record();
          },
          [this] { return components_->log.get_appended_bytes(); }),
      disk_(world.machines[self].disk, [this](bool is_sync) { begin_disk_write(is_sync); }),
      audit_([this](LogPosition position) {
        if (!has_exited() && world_.settings.are_hosts_observed)
          world_.log_checker.check_saved(self_, position);
      }),
      port_(std::make_shared<SimulatedPort>(world, *this)) {
  clock_.set_true_wall_time(world.settings.has_true_wall_clocks);
  create_components();
  if (world.settings.has_mixed_rules && self == 0) ++components_->state.rules_id;
  components_->state.rules_id += world.machines[self].newest_level;
  host_ = std::make_unique<ObservedHost>(world, *this, components_->host);
  if (world.settings.are_hosts_observed) {
    world_.log_checker.check_saved(self, components_->log.get_position());
    host_->check_replayed_state();
    components_->join_group(*host_, bootstrap);
  } else {
    components_->join_group(components_->host, bootstrap);
  }
  for (const node::NamedTask& task : components_->list_tasks()) runner_.start_task(task.name, task.task);
  runner_.start_thread("connector", [this] { run_periodic_work(); });
}

void Process::create_components() {
  auto network = std::make_unique<SimulatedNetwork>(world_, *this, self_);
  network_ = network.get();
  Scheduler& scheduler = world_.scheduler;
  clock_exchange_.emplace(std::move(network), self_, clock_, scheduler.draw_word());
  config::Config config = create_config(world_.settings);
  config.nodes[self_].priority = world_.priorities[self_];
  config.layout.format_level = world_.machines[self_].newest_level;
  config.layout.max_connections = world_.machines[self_].capacity;
  components_ = std::make_unique<node::NodeComponents>(
      std::move(config), self_,
      node::NodeEnvironment{
          .clock = clock_,
          .random = [&scheduler] { return scheduler.draw_word(); },
          .network = *clock_exchange_,
          .port = {port_, port_},
          .files = disk_,
          .owner = {.key_id = world_.settings.key_id, .nodes = world_.node_names, .self = self_},
          .run_record = world_.settings.has_run_records ? run_record_.get() : nullptr,
          .is_successor = world_.machines[self_].is_successor,
          .hash_key = {static_cast<std::uint8_t>(scheduler.draw_word())},
          .audit_sink = &audit_,
          .read_replay_cpu_ns = [this,
                                 &scheduler] { return std::max(scheduler.get_time_ns(), replay_resume_ns_); },
          .run_task_until = std::bind_front(&TaskRunner::run_task_until, &runner_),
          .should_skip_rows =
              [this] { return world_.settings.skips_rows && world_.find_primary() != nullptr; },
          .writes_log_checkpoints = world_.settings.writes_log_checkpoints,
          .sizes = {.log_bytes = world_.settings.log_bytes,
                    .stream_bytes = config::kMinStreamBytes,
                    .disk_queue_bytes = world_.settings.log_bytes,
                    .staging_margin_bytes = std::size_t{1} << 20,
                    .snapshot_chunk_entry_count = world_.settings.extra_stream_count == 0 ? 16U : 4U,
                    .fragment_shard_count = 8,
                    .log_checkpoint_interval_bytes = 1024,
                    .extra_stream_count = world_.settings.extra_stream_count,
                    .min_bytes_for_streams = 0},
          .limits = world_.settings.limits});
}

void Process::count_transmission(std::uint64_t count) {
  count_times_ns_.insert(count_times_ns_.end(), count, world_.scheduler.get_time_ns());
  world_.count_checker.record_transmission(count);
}

void Process::allow_count_loss(MonotonicNs duration_ns) {
  const auto first = std::ranges::lower_bound(
      count_times_ns_, std::max(world_.counts_settled_ns, world_.scheduler.get_time_ns() - duration_ns));
  world_.count_checker.allow_loss(count_times_ns_.end() - first);
  count_times_ns_.clear();
}

void Process::receive_frame(test::ByteVector frame, std::size_t worker_index) {
  if (!port_->has_carrier()) return;
  port_->get_queue(worker_index).add_frame(std::move(frame));
  components_->workers.get_worker(worker_index).wake();
  runner_.deliver_wakeups();
}

void Process::post_to_member(std::function<void(group::Member&)> function) {
  components_->link_task->post(std::move(function));
}

Process::Refusal Process::call_member(const std::function<Refusal(group::Member&)>& request) {
  const auto answer = std::make_shared<std::optional<Refusal>>();
  post_to_member([answer, request](group::Member& member) { answer->emplace(request(member)); });
  if (!world_.run_until([&] { return answer->has_value(); }, kRoundNs, kMicrosecondNs))
    throw Violation("the link task does not answer: " + describe());
  return **answer;
}

Process::Refusal Process::request_switchover(std::optional<NodeIndex> target) {
  return call_member([target](group::Member& member) { return member.request_switchover(target); });
}

Process::Refusal Process::request_recover() {
  return call_member([](group::Member& member) { return member.request_recover(); });
}

void Process::stop_cleanly() {
  has_stop_signal_ = true;
  post_to_member(&group::Member::request_stop);
}

void Process::change_settings(nat::NatSettings settings, std::function<void(Refusal)> on_end) {
  start_operation(
      [this, settings = std::move(settings)] { return components_->operator_task.change_settings(settings); },
      std::move(on_end));
}

void Process::change_port_forwards(primary::PortForwardEdit edit, std::function<void(Refusal)> on_end) {
  start_operation(
      [this, edit = std::move(edit)] { return components_->operator_task.change_port_forwards(edit, true); },
      std::move(on_end));
}

void Process::terminate_connection(packet::FlowKey key, std::function<void(Refusal)> on_end) {
  start_operation(
      [this, key] {
        return components_->operator_task.terminate_connections(
            {{replace_alias(components_->state, key), convert_to_ipv6(key.local_address)}});
      },
      std::move(on_end));
}

void Process::start_operation(std::function<std::future<void>()> submit,
                              std::function<void(Refusal)> on_end) {
  runner_.start_thread("admin", [this, submit = std::move(submit), on_end = std::move(on_end)] {
    Refusal refusal;
    try {
      std::future<void> result = submit();
      while (result.wait_for(std::chrono::seconds(0)) != std::future_status::ready && !has_exited())
        runner_.sleep_for(kMillisecondNs);
      if (!has_exited()) result.get();
    } catch (const std::runtime_error& error) {
      refusal = error.what();
    }
    if (!has_exited()) on_end(refusal);
  });
}

void Process::crash() {
  if (has_exited()) return;
  world_.trace("node {} exits", self_);
  allow_count_loss(world_.count_loss_ns);
  runner_.exit();
  has_lost_power_ = !is_stopping_ && world_.scheduler.draw_percent(50);
  Machine& machine = world_.machines[self_];
  if (machine.process.get() == this) {
    machine.disk = machine.last_disk = disk_.create_crash_image(world_.scheduler);
    // The threads of this process run to their ends, and must not write to the next one's record.
    machine.run_record = std::make_shared<group::RunRecord>(*run_record_);
    if (has_lost_power_) world_.reboot_machine(self_);
  }
  world_.remove_process(*this);
}

void Process::add_pending_fault(std::string thread_prefix, std::function<void()> inject) {
  const std::uint64_t limit = thread_prefix.empty() ? kMaxFaultPointsSkipped : kMaxFaultPointsSkipped / 6;
  pending_faults_.push_back(
      {std::move(thread_prefix), world_.scheduler.draw_below(limit), std::move(inject)});
}

void Process::crash_at_any_step() {
  add_pending_fault("", [this] { crash(); });
}

void Process::pause_at_any_step(MonotonicNs duration_ns) {
  add_pending_fault("", [this, duration_ns] { pause(duration_ns); });
}

void Process::stall_tasks(std::string_view prefix, MonotonicNs duration_ns) {
  runner_.stall_threads(prefix, duration_ns);
  if (prefix == "replay")
    replay_resume_ns_ = std::max(replay_resume_ns_, world_.scheduler.get_time_ns() + duration_ns);
}

void Process::stall_tasks_at_any_step(std::string prefix, MonotonicNs duration_ns) {
  auto stall = [this, prefix, end_ns = world_.scheduler.get_time_ns() + duration_ns] {
    stall_tasks(prefix, end_ns - world_.scheduler.get_time_ns());
  };
  add_pending_fault(std::move(prefix), std::move(stall));
}

void Process::fail_disk(int error_number, std::uint32_t failure_percent, MonotonicNs duration_ns) {
  disk_failure_ = {error_number, failure_percent, world_.scheduler.get_time_ns() + duration_ns};
}

void Process::reach_fault_point() {
  if (!runner_.is_on_thread() || has_exited() || is_computing_digest_) return;
  bool is_preempted = world_.scheduler.draw_percent(kPreemptionPercent);
  std::erase_if(pending_faults_, [&](PendingFault& fault) {
    if (!runner_.get_thread_name().starts_with(fault.thread_prefix) || fault.skipped_point_count-- > 0)
      return false;
    fault.inject();
    return is_preempted = true;
  });
  if (is_preempted) runner_.sleep_for(world_.scheduler.draw_between(0, kMaxPreemptionNs));
}

void Process::begin_disk_write(bool is_sync) {
  if (!runner_.is_on_thread()) return;
  Scheduler& scheduler = world_.scheduler;
  runner_.sleep_for(scheduler.draw_scale(10 * kMicrosecondNs, kMaxDiskWriteNs) +
                    (is_sync ? world_.sync_delay_ns : 0));
  while (scheduler.get_time_ns() < disk_resume_ns_ && !has_exited())
    runner_.sleep_for(disk_resume_ns_ - scheduler.get_time_ns());
  reach_fault_point();
  if (scheduler.get_time_ns() < disk_failure_.end_ns && scheduler.draw_percent(disk_failure_.percent))
    throw std::system_error(disk_failure_.error_number, std::generic_category(), "write");
}

void Process::handle_thread_switch() {
  if (world_.settings.are_hosts_observed) host_->observe_state();
  if (world_.settings.is_traced && std::exchange(traced_state_, describe()) != traced_state_) {
    const LogPosition position = components_->log.get_position();
    world_.trace("{} at ({}, {})", traced_state_, position.epoch, position.batch);
  }
  if (get_member().has_stopped() && !std::exchange(is_stopping_, true))
    runner_.start_thread("main", [this] { save_and_exit(); });
}

void Process::run_periodic_work() {
  bool is_ready = true;
  while (!has_exited()) {
    network_->connect_peers();
    if (world_.scheduler.draw_percent(5) && world_.settings.are_hosts_observed) host_->check_replayed_state();
    // A fetch can end between the request and this poll.
    const bool was_ready = std::exchange(is_ready, host_->get_state_status() == group::StateStatus::kReady);
    const bool must_load_disk =
        !(was_ready && is_ready) && components_->member && get_status().must_load_disk;
    // As run_node() does.
    if (must_load_disk && get_status().must_stop_cleanly) {
      if (!std::exchange(is_restarting_, true)) post_to_member(&group::Member::request_stop);
    } else if (must_load_disk) {
      world_.scheduler.schedule(0, [&world = world_, node = self_, process = weak_from_this()] {
        if (process.expired() || world.machines[node].process != process.lock()) return;
        ++world.disk_load_count;
        world.machines[node].process->crash();
        world.start_process(node);
      });
    }
    runner_.sleep_for(world_.scheduler.draw_between(kMillisecondNs, kMaxReconnectNs));
  }
}

// As Node::stop() does once the member has left the group.
void Process::save_and_exit() {
  try {
    if (get_status().role == group::Role::kSuperseded) node::write_supersession_marker(disk_);
    if (const auto stop_state = get_member().get_clean_stop_state()) {
      if (world_.settings.are_hosts_observed) world_.log_checker.record_clean_stop(stop_state->position);
      runner_.stop_tasks("disk");
      runner_.stop_tasks("checkpoint");
      components_->save_clean_stop(*stop_state);
      // The disk of a replaced process is no longer the node's.
      if (!has_exited() && world_.machines[self_].process.get() == this)
        world_.recovery_checker.record_clean_stop(self_, stop_state->position);
    }
  } catch (const std::system_error& error) {
    world_.trace("node {} cannot save its state: {}", self_, error.what());
  } catch (const node::SupersededError& error) {
    world_.trace("node {}: {}", self_, error.what());
  }
  if (is_restarting_ && !has_stop_signal_ && !has_exited()) {
    world_.scheduler.schedule(0, [&world = world_, node = self_] {
      ++world.disk_load_count;
      if (!world.machines[node].process) world.start_process(node);
    });
  }
  crash();
}

std::uint64_t Process::compute_digest() {
  if (!world_.settings.compares_digests) return 0;
  is_computing_digest_ = true;
  const std::uint64_t digest = components_->state.compute_digest();
  is_computing_digest_ = false;
  return digest;
}

std::string Process::describe() const {
  const group::MemberStatus status = get_status();
  return fmt::format("node {}.{}: {}{}, {}, adopted epoch {}: {}", self_, status.incarnation,
                     group::get_role_name(status.role), status.is_serving ? ", serving" : "",
                     get_health_name(status.health), status.adopted_epoch, status.reason);
}

}  // namespace ftnat::simulation
