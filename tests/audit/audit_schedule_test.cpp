// Seeded random schedules of faults. Whatever happens to nodes, disks and clocks, each node's trail gives the
// true subscriber or "uncertain" for every emitted packet. With one fault at a time, it is certain.
// FTNAT_AUDIT_SEEDS=FIRST:COUNT selects other seeds, and prints the trails of one that fails.
#include <fmt/format.h>

#include "tests/audit/modeled_node.h"
#include "tests/mutants/mutant_switch.h"

namespace ftnat::audit {
namespace {

enum class FaultLevel : std::uint8_t {
  kSingle,    // A node fails only while the group is protected. Clocks are right, and no recovery is needed.
  kMultiple,  // Anything, as long as a running node has a right clock and no two wrong clocks agree.
};

class Schedule {
 public:
  Schedule(std::uint64_t seed, FaultLevel level)
      : random_(seed), has_multiple_faults_(level == FaultLevel::kMultiple) {
    const bool expires_records = has_multiple_faults_ && draw(4) == 0;
    for (NodeIndex index = 0; index < kGroupSize; ++index) {
      nodes_[index].options = {.directory = directory_.get_path() / std::to_string(index),
                               .retention_ms = expires_records ? 10'000 : 10'000 * kDayMs,
                               .peers = {(index + 1) % kGroupSize, (index + 2) % kGroupSize},
                               .open_channel = [this](NodeIndex peer) { return open_channel(peer); },
                               .clock = &nodes_[index],
                               .max_queued_record_count = has_multiple_faults_ ? 30U : 10'000U,
                               .rotation_record_count = 20,
                               .reserve_bytes = 0,
                               .has_threads = false};
    }
  }

  // Throws std::logic_error at the first violation.
  void run_steps() {
    bootstrap_group();
    for (int step = 0; step < 150; ++step) {
      commit_batch();
      emit_packet();
      for (ModeledNode& node : nodes_) run_background_work(node);
      if (has_multiple_faults_ && draw(15) == 0) change_clock();
      if (draw(6) == 0) inject_node_fault();
      if (draw(20) == 0) restart_group();
      if (packets_.empty()) continue;
      // Recent packets are the likeliest to be misattributed.
      const std::size_t age = draw(std::min<std::size_t>(packets_.size(), draw(2) == 0 ? 10 : SIZE_MAX));
      check_packet(packets_[packets_.size() - 1 - age], draw(kGroupSize), false);
    }
    repair_group();
    for (const Packet& packet : packets_)
      check_packet(packet, draw(kGroupSize),
                   !has_multiple_faults_ && packet.port_index != ModeledNode::kStaticPortIndex);
  }

  void print_trails() const {
    for (const ModeledNode& node : nodes_) {
      for (const GroupFiles& group : AuditStore(node.options.directory).list_groups()) {
        fmt::print("{}: group {}\n", group.directory.string(), group.id.value_or(0));
        for (const AuditSpan& span : group.coverage.get_spans()) {
          fmt::print("  after {}:{} to {}:{}, {} to {} ms, error {} ms, flags {}\n", span.predecessor.epoch,
                     span.predecessor.batch, span.last.epoch, span.last.batch,
                     span.first_time.wall_ms - kStartMs, span.last_time.wall_ms - kStartMs,
                     get_max_error_ms(span.clock_error), span.flags);
        }
      }
    }
  }

  std::size_t lookup_count = 0;
  std::size_t certain_count = 0;

 private:
  struct Packet {
    WallTimeMs time_ms;
    std::uint32_t port_index;
    std::uint32_t subscriber;
  };

  std::uint32_t draw(std::size_t limit) { return random_() % limit; }

  std::unique_ptr<peer::BlockingChannel> open_channel(NodeIndex peer) {
    if (!nodes_[peer].trail || (has_lossy_links_ && draw(6) == 0))
      throw std::runtime_error("the peer is unreachable");
    return std::make_unique<DirectoryChannel>([&node = nodes_[peer]](auto& channel, Bytes request) {
      node.use_disk([&] { node.trail->serve_backfill(channel, request); });
    });
  }

  void check_packet(const Packet& packet, NodeIndex index, bool expects_certainty) {
    const LookupResult result =
        look_up_port(nodes_[index].options.directory, {ModeledNode::get_endpoint(packet.port_index),
                                                       packet::Protocol::kTcp,
                                                       {packet.time_ms, packet.time_ms}});
    const bool is_certain = result.warnings.empty();
    const std::uint32_t holder =
        result.holdings.empty() ? kNoSubscriber : result.holdings[0].allocation.inside_address.value;
    ++lookup_count;
    certain_count += is_certain ? 1 : 0;
    if (is_certain ? holder == packet.subscriber : !expects_certainty) return;
    throw std::logic_error(fmt::format("node {}, port {} at {} ms: expected subscriber {}, found {}; {}",
                                       index, packet.port_index, packet.time_ms - kStartMs, packet.subscriber,
                                       holder, is_certain ? "certain and wrong" : result.warnings[0]));
  }

  // The batch that follows log_, as the primary seals it after delay_ms.
  std::shared_ptr<const ModeledBatch> seal_batch(std::uint32_t delay_ms = 0) {
    ModeledNode& primary = nodes_[primary_];
    const MonotonicNs now_ns = primary.get_monotonic_ns();
    for (const NodeIndex peer : primary.options.peers) {
      if (nodes_[peer].trail) primary.vote.add_sample(peer, now_ns, now_ns, nodes_[peer].get_wall_time_ms());
    }
    const peer::VotedTime time = primary.vote.get_time(now_ns, primary.get_wall_time_ms());
    ModeledBatch batch{{}, log_.back()->holders};
    batch.header = {.clock_error = time.error,
                    .position = {epoch_, BatchIndex{log_.size()}},
                    .group_time_ms = GroupTimeMs{(now_ms_ + delay_ms - group_clock_origin_ms_).get_value()},
                    .wall_time_ms = time.wall_ms + delay_ms,
                    .flags = log::make_batch_flags(primary.branch_id, std::exchange(follows_recovery_, false),
                                                   time.wall_ms)};
    const std::uint32_t index = draw(kModeledPortCount);
    const bool is_static = index == ModeledNode::kStaticPortIndex;
    const auto add_event = [&, endpoint = ModeledNode::get_endpoint(index)](nat::NatEventKind kind) {
      if (batch.holders[index] == kNoSubscriber) return;
      batch.events.push_back({batch.header.wall_time_ms,
                              {batch.holders[index]},
                              endpoint.address,
                              endpoint.port,
                              endpoint.port,
                              kind,
                              is_static ? packet::Protocol::kTcp : packet::Protocol::kNone});
    };
    if (is_static || now_ms_ >= release_times_ms_[index]) {
      add_event(nat::NatEventKind::kPortsReleased);
      batch.holders[index] = draw(5) == 0 ? kNoSubscriber : ++last_subscriber_;
      add_event(nat::NatEventKind::kPortsAllocated);
    }
    return std::make_shared<ModeledBatch>(batch);
  }

  // Stores a batch on the running nodes.
  void replicate_batch() {
    now_ms_ += 1 + draw(800);
    log_.push_back(seal_batch());
    for (ModeledNode& node : nodes_) {
      if (node.trail) node.follow_log(log_, group_id_, false);
    }
  }

  void commit_batch() {
    replicate_batch();
    for (ModeledNode& node : nodes_) {
      if (node.trail) node.deliver_batches();
    }
  }

  // A block is released no sooner than one read lease after its last packet.
  void emit_packet() {
    const std::uint32_t index = draw(kModeledPortCount);
    if (log_.back()->holders[index] == kNoSubscriber) return;
    const WallTimeMs time_ms = now_ms_ + 1 + draw(draw(2) == 0 ? 20 : kMaxEmissionDelayMs.get_value());
    packets_.push_back({time_ms, index, log_.back()->holders[index]});
    release_times_ms_[index] = std::max(release_times_ms_[index], time_ms + 500);
  }

  void wait_for_last_packet() {
    while (now_ms_ < std::ranges::max(release_times_ms_)) commit_batch();
  }

  void run_background_work(ModeledNode& node) {
    if (!node.trail) return;
    if (draw(3) == 0) node.use_disk([&] { node.trail->write_queue(); });
    if (draw(8) == 0) node.use_disk([&] { node.trail->run_maintenance_pass(); });
    if (draw(3) == 0) node.write_log();
    if (draw(15) == 0) node.write_snapshot(draw(3));
  }

  // Node 0's clock is always right. The sizes of node 1's and node 2's errors differ.
  void change_clock() {
    constexpr std::array<std::array<WallTimeMs, 5>, 2> kErrorsMs{
        {{0, 60, 110, 2500, kDayMs}, {0, 0, 700, 60'000, 400 * kDayMs}}};
    const NodeIndex index = draw(has_two_wrong_clocks_ ? 2 : 1);
    const WallTimeMs error_ms = kErrorsMs[index][draw(kErrorsMs[index].size())];
    nodes_[index + 1].clock_offset_ms = draw(2) == 0 ? error_ms : -error_ms;
  }

  [[nodiscard]] bool is_protected() const {
    return std::ranges::count_if(nodes_, [](const ModeledNode& node) {
             return node.trail && !node.trail->lacks_records();
           }) >= 2;
  }

  void elect_primary() {
    do {
      primary_ = draw(kGroupSize);
    } while (!nodes_[primary_].trail);
    ++epoch_;
    now_ms_ += draw(8) == 0 ? 5000 : 3;
    group_clock_origin_ms_ =
        now_ms_ - static_cast<std::int64_t>(log_.back()->header.group_time_ms.get_value());
  }

  // Returns whether a node was down.
  bool start_stopped_nodes() {
    bool has_started = false;
    for (NodeIndex index = 0; index < kGroupSize; ++index) {
      if (nodes_[index].trail) continue;
      nodes_[index].start_process(index);
      nodes_[index].follow_log(log_, group_id_, draw(2) == 0);
      has_started = true;
    }
    return has_started;
  }

  void inject_node_fault() {
    if (draw(3) == 0) return elect_primary();
    if (start_stopped_nodes()) return;
    const NodeIndex index = draw(kGroupSize);
    ModeledNode& node = nodes_[index];
    const std::uint32_t kind = draw(6);
    if (kind == 0) {
      node.is_disk_full = !node.is_disk_full && (has_multiple_faults_ || index == 0);
    } else if (kind == 1) {
      const std::vector<std::filesystem::path> paths = list_audit_files(node.options.directory);
      if (has_multiple_faults_ && !paths.empty()) std::filesystem::remove(paths[draw(paths.size())]);
    } else if (has_multiple_faults_ ? index != 0 || !has_two_wrong_clocks_ : is_protected()) {
      // A primary that is cut off seals a last batch when it is stopped.
      if (kind <= 3 && index == primary_) {
        const std::uint32_t delay_ms = draw(60'000);
        node.log.push_back(seal_batch(delay_ms));
        last_stop_ms_ = std::max(last_stop_ms_, now_ms_ + delay_ms);
      }
      if (kind <= 3) node.stop_cleanly();
      node.end_process();
      if (kind == 4) {
        node.saved = {};
        std::filesystem::remove_all(node.options.directory);
      }
      if (index == primary_) elect_primary();
    }
  }

  // Without a fence, the epochs after the saved state's are used again.
  void resume_group(const SavedState& state, NodeIndex node_count) {
    now_ms_ = std::max(now_ms_, last_stop_ms_) + (draw(2) == 0 ? 2000 : 100'000);
    log_ = state.log;
    group_id_ = state.group_id;
    epoch_ = log_.back()->header.position.epoch;
    for (NodeIndex index = 0; index < node_count; ++index) {
      nodes_[index].start_process(index);
      nodes_[index].follow_log(log_, group_id_, false);
    }
    elect_primary();
    commit_batch();
  }

  void bootstrap_group() {
    for (ModeledNode& node : nodes_) node.saved = {};
    resume_group({++last_group_id_, {std::make_shared<ModeledBatch>()}}, kGroupSize);
  }

  void restart_group() {
    if (const SavedState& state = nodes_[draw(2)].saved;
        has_multiple_faults_ && !state.log.empty() && draw(2) == 0) {
      for (ModeledNode& node : nodes_) node.end_process();
      follows_recovery_ = true;
      return resume_group(state, 2 + draw(2));
    }
    start_stopped_nodes();
    commit_batch();
    if (!has_multiple_faults_) wait_for_last_packet();
    replicate_batch();  // No node knows that it is committed.
    for (ModeledNode& node : nodes_) node.stop_cleanly();
    backups_.push_back({nodes_[0].saved, nodes_[1].saved, nodes_[2].saved});
    if (draw(4) == 0) return bootstrap_group();
    const auto& backup = draw(2) == 0 ? backups_.back() : backups_[draw(backups_.size())];
    for (NodeIndex index = 0; index < kGroupSize; ++index) nodes_[index].saved = backup[index];
    resume_group(backup[0], kGroupSize);
  }

  void repair_group() {
    has_lossy_links_ = false;
    for (ModeledNode& node : nodes_) node.is_disk_full = false;
    start_stopped_nodes();
    commit_batch();
    wait_for_last_packet();
    const auto lacks_records = [](const ModeledNode& node) { return node.trail->lacks_records(); };
    for (int round = 0; round < (std::ranges::any_of(nodes_, lacks_records) ? 30 : 3); ++round) {
      commit_batch();
      for (ModeledNode& node : nodes_) node.trail->write_queue();
      for (ModeledNode& node : nodes_) node.trail->run_maintenance_pass();
    }
    for (const ModeledNode& node : nodes_) {
      if (node.trail->lacks_records())
        throw std::logic_error("the backfill does not end in " + node.options.directory.string());
      if (!has_multiple_faults_ && node.trail->get_statistics().gap_count.get() != 0)
        throw std::logic_error("a gap remains");
    }
  }

  std::mt19937_64 random_;
  const bool has_multiple_faults_;
  const bool has_two_wrong_clocks_ = draw(2) == 0;
  const TemporaryDirectory directory_{"/dev/shm"};  // Each schedule makes about a thousand syncs.
  WallTimeMs now_ms_ = kStartMs;
  WallTimeMs last_stop_ms_ = 0;  // Of a cut-off primary.
  std::array<ModeledNode, kGroupSize> nodes_{ModeledNode(now_ms_), ModeledNode(now_ms_),
                                             ModeledNode(now_ms_)};
  bool has_lossy_links_ = true;
  std::vector<std::array<SavedState, kGroupSize>> backups_;
  GroupId last_group_id_ = 0;
  GroupId group_id_ = 0;
  ModeledLog log_;
  NodeIndex primary_ = 0;
  Epoch epoch_ = 0;
  bool follows_recovery_ = false;
  WallTimeMs group_clock_origin_ms_ = 0;
  std::uint32_t last_subscriber_ = 0;
  std::array<WallTimeMs, kModeledPortCount> release_times_ms_{};  // The earliest ones.
  std::vector<Packet> packets_;
};

struct SweepResult {
  std::string violation;  // The first one.
  std::size_t lookup_count = 0;
  std::size_t certain_count = 0;
};

SweepResult run_schedules(FaultLevel level, const char* default_seeds = "1:30") {
  const char* const variable = secure_getenv("FTNAT_AUDIT_SEEDS");
  const std::string seeds = variable != nullptr ? variable : default_seeds;
  const std::uint64_t end_seed = std::stoull(seeds) + std::stoull(seeds.substr(seeds.find(':') + 1));
  SweepResult result;
  for (std::uint64_t seed = std::stoull(seeds); seed < end_seed && result.violation.empty(); ++seed) {
    Schedule schedule(seed, level);
    try {
      schedule.run_steps();
    } catch (const std::logic_error& error) {
      result.violation = fmt::format("seed {}: {}", seed, error.what());
      if (variable != nullptr) schedule.print_trails();
    }
    result.lookup_count += schedule.lookup_count;
    result.certain_count += schedule.certain_count;
  }
  fmt::print("{} of {} lookups were certain. {}\n", result.certain_count, result.lookup_count,
             result.violation);
  return result;
}

TEST(AuditSchedule, EveryAnswerIsRightOrUncertain) {
  const SweepResult result = run_schedules(FaultLevel::kMultiple);
  EXPECT_EQ(result.violation, "");
  EXPECT_GT(result.certain_count, result.lookup_count / 3);
}

TEST(AuditSchedule, EveryAnswerIsCertainAfterSingleFaults) {
  EXPECT_EQ(run_schedules(FaultLevel::kSingle).violation, "");
}

TEST(AuditSchedule, MutantsGiveWrongAnswers) {
  for (const char* name : {"claim_time_between_branches", "mix_audit_branches", "trust_median_clock"}) {
    const mutants::ScopedMutant mutant(name);
    EXPECT_THAT(run_schedules(FaultLevel::kMultiple, "1:300").violation,
                testing::HasSubstr("certain and wrong"))
        << name;
  }
}

}  // namespace
}  // namespace ftnat::audit
