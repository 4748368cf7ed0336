// Simulated groups in which one node's wall clock is wrong in random ways. Each lookup is judged against the
// true holder at the true time. The vote, the coverage, the timeline and the lookup are the real ones.
#include "audit/audit_port_history.h"
#include "peer/clock_vote.h"
#include "tests/audit/audit_fixture.h"

namespace ftnat::audit {
namespace {

constexpr WallTimeMs kHourMs = 3'600'000;
constexpr std::uint32_t kSimulatedBlockCount = 4;

class SimulatedGroup {
 public:
  SimulatedGroup(std::uint64_t seed, bool has_wrong_clock)
      : random_(seed), has_wrong_clock_(has_wrong_clock) {
    for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
    change_wrong_clock();
    begin_epoch(false);
    for (int step = 0; step < 200; ++step) {
      add_batch();
      if (draw(10) == 0) change_wrong_clock();
      if (draw(8) == 0) apply_fault();
    }
  }

  // Leaves a gap.
  void remove_random_file() { files_.erase(files_.begin() + draw(std::ssize(files_))); }

  // Moves the trail to `directory`, where retention folds a part of it.
  void expire_random_part(const std::filesystem::path& directory) {
    directory_ = directory;
    AuditStore store(directory);
    store.select_group({}, false, get_wall_time_ms());
    std::erase_if(files_, [](const AuditFile& file) { return file.spans.empty(); });
    store.add_files({}, files_);
    const WallTimeMs retention_ms{draw(group_time_ms_)};
    for (int pass = 0; pass < 3; ++pass)
      apply_audit_retention(store.list_groups(), branch_id_, retention_ms, read_wall_clock(wrong_node_));
  }

  struct Sample {
    LookupResult result;
    std::set<std::uint32_t> true_holders;  // Within `tolerance_ms` of the query's time.
    bool is_in_service = false;            // Inside the trail, and not in a stop of the group.
  };

  Sample look_up_random_time(WallTimeMs tolerance_ms) {
    const std::uint32_t block = draw(kSimulatedBlockCount);
    const WallTimeMs distance_ms = draw(10) == 0 ? draw_offset_ms() : WallTimeMs{draw(2000) - 1000};
    const WallTimeMs time_ms = truth_[draw(std::ssize(truth_))].time_ms + distance_ms;
    Sample sample{look_up({get_block_endpoint(block), packet::Protocol::kTcp, {time_ms, time_ms}})};
    const WallTimeRange window{time_ms - tolerance_ms, time_ms + tolerance_ms};
    sample.is_in_service = WallTimeRange{truth_.front().time_ms, truth_.back().time_ms}.contains(window);
    // Nothing is known outside the trail or between a batch and a recovery, so no certain answer is right
    // there.
    for (std::size_t index = 0; index < truth_.size(); ++index) {
      const Truth& truth = truth_[index];
      const Truth& next = truth_[std::min(index + 1, truth_.size() - 1)];
      if (window.overlaps({truth.time_ms, next.is_recovery ? truth.time_ms : next.time_ms}))
        sample.true_holders.insert(truth.holders[block]);
      if (next.follows_stop && window.overlaps({truth.time_ms, next.time_ms})) sample.is_in_service = false;
    }
    return sample;
  }

 private:
  struct Node {
    std::optional<peer::ClockVote> vote;  // Empty while the node is down.
    MonotonicNs monotonic_offset_ns = 0;
    std::int64_t drift_ppm = 0;
  };
  struct Truth {
    WallTimeMs time_ms;
    std::array<std::uint32_t, kSimulatedBlockCount> holders;
    bool is_recovery;
    bool follows_stop;
  };

  [[nodiscard]] LookupResult look_up(const LookupQuery& query) const {
    if (!directory_.empty()) return look_up_port(directory_, query);
    std::vector<AuditFile> files = files_;
    for (AuditFile& file : files)
      std::erase_if(file.records, [&](const AuditRecord& record) {
        return record.event.first_port != query.external.port;
      });
    LookupResult result =
        PortHistory(files, list_histories(compute_coverage(files)).at(0), {}, query).look_up();
    if (get_subscribers(result.holdings).size() > 1)
      result.warnings.emplace_back("several subscribers match");
    return result;
  }

  std::int64_t draw(std::int64_t limit) { return static_cast<std::int64_t>(random_() % limit); }

  WallTimeMs draw_offset_ms() {
    constexpr std::array<WallTimeMs, 7> kSizesMs{0, 300, 900, 2500, 60'000, kHourMs, 4000 * kDayMs};
    const WallTimeMs size_ms = kSizesMs[draw(kSizesMs.size())];
    return draw(2) == 0 ? size_ms : -size_ms;
  }

  void change_wrong_clock() {
    if (!has_wrong_clock_) return;
    wrong_offset_ms_ = draw_offset_ms();
    wrong_drift_ms_ = WallTimeMs{draw(3) == 0 ? draw(100) - 50 : 0};
  }

  [[nodiscard]] WallTimeMs read_wall_clock(NodeIndex index) const {
    return kStartMs + now_ms_ + (index == wrong_node_ ? wrong_offset_ms_ : 0);
  }

  [[nodiscard]] MonotonicNs read_monotonic_clock(NodeIndex index) const {
    return nodes_[index].monotonic_offset_ns + now_ms_.get_value() * (1'000'000 + nodes_[index].drift_ppm);
  }

  void start_node(NodeIndex index) {
    nodes_[index] = {peer::ClockVote(index), MonotonicNs{draw(1'000'000'000'000)}, draw(18'000) - 9000};
  }

  void exchange_clocks() {
    for (NodeIndex index = 0; index < kGroupSize; ++index) {
      for (const NodeIndex peer : {(index + 1) % kGroupSize, (index + 2) % kGroupSize}) {
        if (!nodes_[index].vote || !nodes_[peer].vote) continue;
        const MonotonicNs request_ns = read_monotonic_clock(index);
        now_ms_ += draw(3);
        const WallTimeMs wall_ms = read_wall_clock(peer);
        now_ms_ += draw(3);
        nodes_[index].vote->add_sample(peer, request_ns, read_monotonic_clock(index), wall_ms);
      }
    }
  }

  void begin_epoch(bool is_recovery) {
    do {
      primary_ = draw(kGroupSize);
    } while (!nodes_[primary_].vote);
    next_flags_ |= AuditSpan::kFollowsDowntime | (is_recovery ? AuditSpan::kFollowsRecovery : 0);
    exchange_clocks();
    group_offset_ms_ = group_time_ms_ + 1 - convert_to_whole_ms(read_monotonic_clock(primary_));
    files_.emplace_back();
  }

  void apply_fault() {
    constexpr std::array<WallTimeMs, 4> kOutagesMs{30, 2000, 30'000, kHourMs};
    const WallTimeMs outage_ms = kOutagesMs[draw(kOutagesMs.size())];
    const auto stopped = std::ranges::find_if(nodes_, [](const Node& node) { return !node.vote; });
    const std::int64_t kind = draw(4);
    if (kind == 0) {  // A clean stop of the group, or a recovery. One node may stay down.
      for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
      if (draw(2) == 0) nodes_[draw(kGroupSize)].vote.reset();
      now_ms_ += outage_ms;
      ++branch_id_;
      begin_epoch(draw(2) != 0);
    } else if (stopped != nodes_.end()) {
      start_node(stopped - nodes_.begin());
    } else {  // A crash, or an outage in which the primary stays.
      const NodeIndex crashed = draw(kGroupSize);
      nodes_[crashed].vote.reset();
      now_ms_ += outage_ms;
      if (crashed == primary_ || kind == 1) begin_epoch(false);
    }
  }

  void add_batch() {
    now_ms_ += draw(800);
    exchange_clocks();
    now_ms_ += draw(100);
    // The wrong clock may also jump between the samples and the batch.
    wrong_offset_ms_ += wrong_drift_ms_;
    if (draw(30) == 0) change_wrong_clock();
    const MonotonicNs now_ns = read_monotonic_clock(primary_);
    const peer::VotedTime voted = nodes_[primary_].vote.value().get_time(now_ns, read_wall_clock(primary_));
    group_time_ms_ = group_offset_ms_ + convert_to_whole_ms(now_ns);
    const AuditTime time{voted.wall_ms, group_time_ms_};
    const LogPosition predecessor = std::exchange(position_, {branch_id_, position_.batch + 1});
    files_.back().spans.push_back({predecessor, position_, time, time, next_flags_, voted.error});
    const std::uint32_t block = draw(kSimulatedBlockCount);
    const Endpoint endpoint = get_block_endpoint(block);
    const auto add_event = [&](nat::NatEventKind kind) {
      if (holders_[block] == kNoSubscriber) return;
      files_.back().records.push_back(
          {position_.batch,
           {time.wall_ms, {holders_[block]}, endpoint.address, endpoint.port, endpoint.port, kind}});
    };
    for (std::int64_t count = draw(3); count > 0; --count) {
      add_event(nat::NatEventKind::kPortsReleased);
      holders_[block] = draw(3) == 0 ? kNoSubscriber : ++last_subscriber_;
      add_event(nat::NatEventKind::kPortsAllocated);
    }
    truth_.push_back({kStartMs + now_ms_, holders_,
                      (std::exchange(next_flags_, 0) & AuditSpan::kFollowsRecovery) != 0,
                      predecessor.epoch != branch_id_});
  }

  std::mt19937_64 random_;
  const bool has_wrong_clock_;
  const NodeIndex wrong_node_ = draw(kGroupSize);
  WallTimeMs wrong_offset_ms_ = 0;
  WallTimeMs wrong_drift_ms_ = 0;  // For each batch.
  WallTimeMs now_ms_ = 0;
  std::uint32_t next_flags_ = 0;  // Of the next batch.
  std::array<Node, kGroupSize> nodes_;
  NodeIndex primary_ = 0;
  Epoch branch_id_ = 1;
  LogPosition position_;
  std::int64_t group_offset_ms_ = 0;
  std::int64_t group_time_ms_ = 0;
  std::array<std::uint32_t, kSimulatedBlockCount> holders_{};
  std::uint32_t last_subscriber_ = 0;
  std::vector<AuditFile> files_;
  std::vector<Truth> truth_;
  std::filesystem::path directory_;  // Empty while the trail is in files_.
};

std::uint32_t get_first_holder(const LookupResult& result) {
  return result.holdings.empty() ? kNoSubscriber : result.holdings[0].allocation.inside_address.value;
}

TEST(AuditClock, CertainAnswerIsRightWhateverOneClockDoes) {
  std::size_t certain_count = 0;
  std::size_t sample_count = 0;
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    SimulatedGroup group(seed, true);
    const TemporaryDirectory directory;
    if (seed % 3 == 0) group.remove_random_file();
    if (seed % 10 == 0) group.expire_random_part(directory.get_path());
    for (int index = 0; index < 100; ++index, ++sample_count) {
      const auto sample = group.look_up_random_time(kNegligibleClockErrorMs + 1);
      if (!sample.result.warnings.empty()) continue;
      ++certain_count;
      ASSERT_THAT(sample.true_holders, testing::Contains(get_first_holder(sample.result)))
          << "seed " << seed << ", sample " << index;
    }
  }
  EXPECT_GT(certain_count, sample_count * 6 / 10);
}

TEST(AuditClock, OutagesAndStopsLeaveEveryAnswerCertain) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    SimulatedGroup group(seed, false);
    for (int index = 0; index < 100; ++index) {
      const auto sample = group.look_up_random_time(10);
      if (!sample.is_in_service || sample.true_holders.size() > 1) continue;
      ASSERT_THAT(sample.result.warnings, testing::IsEmpty()) << "seed " << seed << ", sample " << index;
      ASSERT_THAT(sample.true_holders, testing::Contains(get_first_holder(sample.result)))
          << "seed " << seed << ", sample " << index;
    }
  }
}

TEST(AuditClock, BoundCoversThreeClocksThatAllDisagree) {
  peer::ClockVote vote(0);
  vote.add_sample(1, 0, 0, kStartMs + 1000);
  vote.add_sample(2, 0, 0, kStartMs + 60'000);
  const peer::VotedTime time = vote.get_time(0, kStartMs);
  EXPECT_EQ(time.wall_ms, kStartMs + 1000);
  EXPECT_GE(get_max_error_ms(time.error), 59'000);
}

TEST(AuditClock, TwoClocksOutvoteTheThird) {
  for (NodeIndex wrong_node = 0; wrong_node < kGroupSize; ++wrong_node) {
    for (const WallTimeMs offset_ms : {-kHourMs, WallTimeMs{50}, kHourMs}) {
      const auto read_clock = [&](NodeIndex index) {
        return kStartMs + (index == wrong_node ? offset_ms : 0);
      };
      peer::ClockVote vote(0);
      for (const NodeIndex peer : {1, 2}) vote.add_sample(peer, 0, 0, read_clock(peer));
      const peer::VotedTime time = vote.get_time(50'000'000, read_clock(0) + 50);
      EXPECT_EQ(time.wall_ms, kStartMs + 50);
      EXPECT_EQ(time.error, ClockError::kNegligible);
    }
  }
}

}  // namespace
}  // namespace ftnat::audit
