#include "admin/request_forwarder.h"

#include <gmock/gmock.h>

#include "base/errors.h"
#include "tests/base/manual_clock.h"

namespace ftnat::admin {
namespace {

// The primary of `epoch`. It has only what a RequestForwarder needs to run a request locally.
struct PrimaryNode final : NodeControl {
  [[nodiscard]] std::shared_ptr<const nat::Policy> share_policy() const override { return nullptr; }
  void save_minimum_level(nat::FormatLevel /*level*/) override {}
  [[nodiscard]] nat::FormatLevel get_minimum_level() const override { return 0; }
  using StateReader = std::function<void(const nat::NatState&, const nat::Policy&)>;
  using CommittedStateReader = std::function<BatchIndex(const nat::NatState&, const nat::Policy&)>;

  [[nodiscard]] NodeIndex get_index() const override { return 0; }
  group::MemberStatus get_member_status() override {
    group::MemberStatus status;
    status.role = group::Role::kPrimary;
    status.primary = 0;
    status.epoch = epoch;
    status.peers[1].is_reachable = true;
    return status;
  }
  void set_admin_channel_handler(transfer::BulkServer::Handler handler) override {
    channel_handler = std::move(handler);
  }

  [[nodiscard]] const config::Config& get_config() const override { return config; }
  [[nodiscard]] const port::TrafficPort& get_port() const override { std::abort(); }
  [[nodiscard]] NodeStatistics get_statistics() const override { std::abort(); }
  [[nodiscard]] GroupTimeMs get_group_time() const override { std::abort(); }
  [[nodiscard]] WallTimeMs get_last_wall_time_ms() const override { std::abort(); }
  BatchIndex get_synced_batch() override { std::abort(); }
  void run_on_link_task(const std::function<void(group::Member&)>& /*function*/) override { std::abort(); }
  [[nodiscard]] group::PeerNetwork& get_network() const override { std::abort(); }
  void set_own_addresses(std::vector<Ipv4Address> /*addresses*/) override { std::abort(); }
  void set_foreign_addresses(nat::ForeignAddresses /*addresses*/) override { std::abort(); }
  void read_state(const StateReader& /*function*/) const override { std::abort(); }
  void wait_for_read_barrier() const override { std::abort(); }
  void wait_for_counts() const override { std::abort(); }
  [[nodiscard]] BatchIndex get_applied_batch() const override { std::abort(); }
  [[nodiscard]] replica::SlotVersion read_committed_state(
      const CommittedStateReader& /*function*/) const override {
    std::abort();
  }
  [[nodiscard]] BatchIndex get_last_policy_batch() const override { std::abort(); }
  [[nodiscard]] std::shared_ptr<const nat::Policy> wait_for_current_policy() const override { std::abort(); }
  void switch_over(std::optional<NodeIndex> /*target*/) override { std::abort(); }
  group::MemberStatus recover(std::optional<NodeIndex> /*source*/) override { std::abort(); }
  [[nodiscard]] const audit::ConnectionStore& get_connection_store() const override { std::abort(); }
  void request_record_copy(NodeIndex /*peer*/) override { std::abort(); }
  datapath::Diagnostics& get_diagnostics() override { std::abort(); }
  primary::OperatorTask& get_operator_task() override { std::abort(); }

  Epoch epoch = 1;
  const config::Config config{.nodes = std::vector<config::NodeConfig>(kGroupSize)};
  transfer::BulkServer::Handler channel_handler;
};

// A peer that sends one request, and takes wait_count waits to read each message. It always makes progress.
struct SlowReaderChannel final : group::BulkChannel {
  SlowReaderChannel(ManualClock& test_clock, int count) : clock(test_clock), wait_count(count) {}

  bool try_send(Bytes /*message*/) override {
    remaining_wait_count = wait_count;
    return true;
  }
  bool try_flush() override { return remaining_wait_count == 0; }
  std::optional<Bytes> try_receive() override {
    const std::string_view text = std::exchange(request, {});
    return Bytes(reinterpret_cast<const std::uint8_t*>(text.data()), text.size());
  }
  [[nodiscard]] std::uint64_t get_progress_count() const override { return clock.now_ns.get_value(); }
  void wait_until_ready(MonotonicNs timeout_ns) override {
    clock.now_ns += timeout_ns;
    --remaining_wait_count;
  }

  ManualClock& clock;
  const int wait_count;
  int remaining_wait_count = 0;
  std::string_view request = R"({"command": "connections"})";
};

TEST(RequestForwarder, AStopEndsAPeersListingHoweverFastThatIsRead) {
  for (const int wait_count : {0, 1, 1000}) {
    PrimaryNode node;
    ManualClock clock;
    MonotonicNs stop_ns = 0;
    std::promise<void> stop_promise;
    std::future<void> stop_future = stop_promise.get_future();
    {
      RequestForwarder forwarder(
          node,
          [&](const nlohmann::json& /*request*/, const AdminLineSink& write_line) {
            forwarder.begin_stop();
            stop_ns = clock.now_ns;
            stop_promise.set_value();
            for (int count = 0; count < 10'000; ++count, clock.now_ns += kMillisecondNs) write_line("{}");
            return nlohmann::json();
          },
          [] { return nlohmann::json(); }, clock);
      node.channel_handler(std::make_unique<SlowReaderChannel>(clock, wait_count),
                           std::array<std::uint8_t, 2>{kAdminChannelTag, 1});
      stop_future.wait();
    }
    EXPECT_GE(clock.now_ns - stop_ns, kChannelStopTimeoutNs) << wait_count;
    EXPECT_LT(clock.now_ns - stop_ns, 2 * kChannelStopTimeoutNs) << wait_count;
  }
}

// Runs a termination whose attempts take a minute each. An election ends all but the fifth.
void run_slow_termination(bool writes_lines) {
  PrimaryNode node;
  ManualClock clock;
  const auto run_attempt = [&](const nlohmann::json& /*request*/, const AdminLineSink& write_line) {
    clock.now_ns += 60 * kSecondNs;
    if (writes_lines) write_line("{}");
    if (node.epoch == 5) return nlohmann::json();
    ++node.epoch;
    throw NotPrimaryError("the epoch has ended");
  };
  RequestForwarder(node, run_attempt, /*describe_state=*/{}, clock)
      .run_request({{"command", "connections"}, {"end", true}}, /*is_read_only=*/false,
                   [](std::string_view /*line*/) {});
}

TEST(RequestForwarder, RepeatsARequestForAsLongAsItWritesLines) {
  EXPECT_NO_THROW(run_slow_termination(/*writes_lines=*/true));
  EXPECT_THROW(run_slow_termination(/*writes_lines=*/false), std::runtime_error);
}

TEST(RequestForwarder, CountsTheLinesOfAllAttempts) {
  PrimaryNode node;
  const auto run_attempt = [&](const nlohmann::json& /*request*/, const AdminLineSink& write_line) {
    write_line("{}");
    if (node.epoch++ < 3) throw NotPrimaryError("the epoch has ended");
    return nlohmann::json{{"count", 1}};
  };
  const nlohmann::json reply = RequestForwarder(node, run_attempt, /*describe_state=*/{})
                                   .run_request({{"command", "connections"}, {"end", true}},
                                                /*is_read_only=*/false, [](std::string_view /*line*/) {});
  EXPECT_EQ(reply.at("count"), 3);
}

TEST(RequestForwarder, ReportsAnAttemptThatAnElectionInterrupted) {
  for (const bool has_election : {false, true}) {
    PrimaryNode node;
    int attempt_count = 0;
    const auto run_attempt = [&](const nlohmann::json& /*request*/, const AdminLineSink& /*write_line*/) {
      if (++attempt_count == 2) return nlohmann::json();
      if (has_election) ++node.epoch;
      throw NotPrimaryError("the attempt has failed");
    };
    AttemptHistory history;
    RequestForwarder(node, run_attempt, /*describe_state=*/{})
        .run_request({{"command", "reload_settings"}}, /*is_read_only=*/false, {}, check_client, &history);
    EXPECT_EQ(history.was_interrupted, has_election);
  }
}

// The greeting of release 0.5.0 has no policy batch.
TEST(RequestForwarder, ARepetitionAfterAnUnknownPolicyBatchFailsWithoutClaimingAnotherChange) {
  nat::Policy policy({.max_connections = 1000}, {});
  policy.set_batch(BatchIndex{7});
  const auto check_after_batch = [&](int batch) {
    check_repetition({{"first_policy_batch", batch}}, policy);
  };
  EXPECT_NO_THROW(check_after_batch(7));
  EXPECT_THAT([&] { check_after_batch(6); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("another change has come")));
  EXPECT_THAT([&] { check_after_batch(0); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("run the command again")));
}

TEST(RequestForwarder, AFailedRepetitionDoesNotDenyTheFirstAttemptsEffect) {
  EXPECT_EQ(describe_failed_repetition("the settings have changed; nothing was applied"),
            "the request was interrupted and may or may not have taken effect; its repetition failed: the "
            "settings have changed");
}

}  // namespace
}  // namespace ftnat::admin
