// Seeded power losses. The log on the disks lags, a power loss keeps any prefix that includes the durable
// one, and the NAT resumes from it. The test remembers what the outside has seen.
#include <gmock/gmock.h>

#include <deque>
#include <map>

#include "base/errors.h"
#include "nat/policy/policy_change.h"
#include "recovery/replayer.h"
#include "recovery/snapshot_loader.h"
#include "tests/recovery/sample_history.h"
#include "tests/recovery/store_writer.h"

namespace ftnat::recovery {
namespace {

constexpr std::uint32_t kTimeoutMs = 3000;
constexpr GroupTimeMs kStepMs = 25;  // One batch.
constexpr std::uint32_t kFirstInside = 0x64400000;
constexpr std::uint32_t kFirstExternal = 0xC6120001;

struct Scenario {
  std::uint32_t block_size = 64;
  std::uint32_t active_percent = 30;  // Subscribers that send, as a share of the pool's blocks.
  bool waits_for_disk = true;
  bool starts_quarantine = true;
  bool has_reloads = false;  // They drain an address, add and remove static mappings, and change the quota.
  // If it is longer, a full address ends its quarantine early at format level 0.
  std::uint32_t tcp_established_ms = kTimeoutMs;
  std::uint32_t tcp_percent = 0;
  std::uint32_t steps_between_losses = 80;  // On average.
  nat::FormatLevel format_level = nat::get_release_format_level();
  bool has_unknown_ports = false;
  bool is_deterministic = false;        // Assigns half of the blocks, or more, to the first subscribers.
  int finalization_step = -1;           // Raises format_level to 1.
  std::uint32_t inside_port_count = 0;  // Of each subscriber. 0: twice block_size.
  std::uint32_t port_quota = 4096;
};

struct Outcome {
  std::size_t double_bound_count = 0;
  // Packets whose block the surviving log has not allocated to their subscriber, nor reserved if they were
  // lost.
  std::size_t unaudited_count = 0;
  std::size_t lost_mapping_count = 0;
  std::size_t emitted_count = 0;
};

class PowerLossRun {
 public:
  PowerLossRun(const Scenario& scenario, std::uint64_t seed)
      : scenario_(scenario), random_(seed), layout_{.max_connections = 100'000} {
    nat::NatSettings settings{.inside_prefixes = {{Ipv4Address{kFirstInside}, 20}},
                              .external_prefixes = {{Ipv4Address{kFirstExternal}, 32}},
                              .port_block_size = scenario.block_size,
                              .filtering = nat::Filtering::kAddressDependent,
                              .max_ports_per_subscriber = scenario.port_quota,
                              .timeouts = {scenario.tcp_established_ms, 500, 500, kTimeoutMs, 500, 500, 200}};
    if (scenario.is_deterministic) {
      settings.pools = {{.name = "fixed",
                         .prefixes = {{Ipv4Address{kFirstExternal + 8}, 32}},
                         .port_block_size = scenario.block_size,
                         .allocation = nat::Allocation::kDeterministic}};
      set_external_prefixes(settings, {{Ipv4Address{kFirstExternal}, 32}});
      nat::SubscriberClass& keys = settings.classes.emplace_back(make_class(settings));
      keys.name = keys.pool = "fixed";
      keys.subscribers = {
          {Ipv4Address{kFirstInside},
           static_cast<std::uint8_t>(33 - std::bit_width(nat::kDynamicPortCount / scenario.block_size))}};
    }
    nat::NatLayout first_layout = layout_;
    first_layout.format_level = scenario.format_level;
    adopt(std::make_unique<nat::StandaloneNat>(first_layout, settings, seed));
  }

  Outcome run() {
    for (int step = 0; step < 500; ++step) {
      run_step();
      if (scenario_.has_reloads && random_() % 20 == 0) reload_settings();
      if (random_() % scenario_.steps_between_losses == 0) lose_power();
      if (step == scenario_.finalization_step) finalize_upgrade();
    }
    collect_batches();  // Of a reload in the last step.
    if (!scenario_.is_deterministic) check_audit_events();
    check_replicas();
    return outcome_;
  }

 private:
  struct Binding {
    Endpoint inside;
    GroupTimeMs expiry_ms;  // On the real clock.
    BatchIndex batch;
    bool is_established = false;  // A power loss has followed its last packet.
  };
  struct Emission {
    Ipv4Address inside_address;
    Endpoint external;
    BatchIndex batch;  // The last one that the log may need to explain it.
    bool is_lost = false;
  };

  void adopt(std::unique_ptr<nat::StandaloneNat> nat) {
    reserver_.reset();
    sweeper_.reset();
    nat_ = std::move(nat);
    reserver_.emplace(nat_->get_executor(), 0, 1);
    sweeper_.emplace(nat_->get_executor(), 0, 1, GroupTimeMs{0}, true);
  }

  void run_step() {
    now_ += kStepMs;
    real_time_ms_ += kStepMs;
    sweeper_->sweep_all(now_);
    nat_->advance_time(now_);
    while (reserver_->is_due(now_)) reserver_->run_step(now_);
    for (const packet::FlowKey& key : std::exchange(waiting_keys_, {})) send(key);
    const std::uint32_t active_count =
        std::max(2U, nat::kDynamicPortCount / scenario_.block_size * scenario_.active_percent / 100);
    const std::uint32_t inside_port_count =
        scenario_.inside_port_count != 0 ? scenario_.inside_port_count : scenario_.block_size * 2;
    for (int index = 0; index < 40; ++index) {
      // The active subscribers drift, and a few send in bursts. Few inside ports make mappings recur.
      const auto subscriber = static_cast<std::uint32_t>(
          (real_time_ms_ * active_count / (8 * kTimeoutMs) + random_() % active_count).get_value() % 4096);
      for (int count = random_() % 40 == 0 ? 30 : 1; count > 0; --count) {
        send({{kFirstInside + subscriber},
              {0xC6130000 + static_cast<std::uint32_t>(random_() % 2)},
              static_cast<std::uint16_t>(random_() % inside_port_count),
              80,
              scenario_.tcp_percent != 0 && random_() % 100 < scenario_.tcp_percent
                  ? packet::Protocol::kTcp
                  : packet::Protocol::kUdp});
      }
    }
    collect_batches();
    if (random_() % 4 == 0) durable_batch_ = BatchIndex{batches_.size() - random_() % 2};
    if (scenario_.waits_for_disk) nat_->get_executor().set_durable_batch(durable_batch_);
  }

  void send(const packet::FlowKey& key) {
    const bool is_tcp = key.protocol == packet::Protocol::kTcp;
    packet::FlowInput input{key};
    if (is_tcp) input.tcp.flags = packet::kTcpSyn;
    const nat::Decision decision = nat_->get_executor().process(input, now_, true);
    if (decision.drop_reason == packet::DropReason::kDiskWait) waiting_keys_.push_back(key);
    if (decision.drop_reason != packet::DropReason::kNone) return;
    const Endpoint inside{key.local_address, key.local_port};
    const BatchIndex open_batch = nat_->get_log().get_last_batch() + 1;
    Binding& binding = bindings_[{key.protocol, decision.translated}];
    const bool is_live = binding.expiry_ms > real_time_ms_;
    outcome_.double_bound_count += is_live && binding.inside != inside ? 1 : 0;
    // A repeated SYN need not refresh its connection.
    binding = {inside,
               !is_tcp ? real_time_ms_ + kTimeoutMs : std::max(binding.expiry_ms, real_time_ms_ + kStepMs),
               is_live ? binding.batch : open_batch};
    emissions_.push_back({inside.address, decision.translated, open_batch});
    ++outcome_.emitted_count;
  }

  void reload_settings() {
    nat::NatSettings settings = nat_->get_state().get_policy().get_settings();
    const Ipv4Address address{kFirstExternal + static_cast<std::uint32_t>(random_() % 3)};
    settings.external_prefixes = {{address, 32}, {Ipv4Address{kFirstExternal + 3}, 32}};
    settings.max_ports_per_subscriber = 20 + random_() % 200;
    settings.static_mappings.clear();
    if (random_() % 2 == 0) {
      settings.static_mappings = {
          {packet::Protocol::kTcp,
           {{kFirstInside + static_cast<std::uint32_t>(random_() % 4096)}, 80},
           {address,
            static_cast<std::uint16_t>(nat::kFirstDynamicPort + random_() % nat::kDynamicPortCount)}}};
    }
    try {
      nat_->reload(settings);
      for (const nat::StaticMapping& mapping : settings.static_mappings)
        outcome_.double_bound_count +=
            bindings_[{mapping.protocol, mapping.external}].expiry_ms > real_time_ms_ ? 1 : 0;
    } catch (const InputError& error) {
      EXPECT_THAT(error.what(),
                  testing::ContainsRegex("is in a port block that subscriber|the last recovery lost"));
    }
  }

  void finalize_upgrade() {
    nat_->advance_time(now_);
    collect_batches();
    nat::PolicyData data =
        nat::derive_policy(nat_->get_state(), nat_->get_state().get_policy().get_settings(), {})->get_data();
    data.format_level = 1;
    log::BatchHeader header = log::BatchView(batches_.back().data()).get_header();
    header.kind = log::BatchKind::kPolicy;
    ++header.position.batch;
    batches_.push_back(log::build_batch(header, nat::encode_policy(data)));
    durable_batch_ = header.position.batch;
    adopt(restore_state(/*is_from_disk=*/false));
    nat_->get_executor().set_durable_batch(durable_batch_);
  }

  void collect_batches() {
    nat_->seal_batch();
    while (batches_.size() < nat_->get_log().get_last_batch()) {
      const Bytes bytes = nat_->get_log().get_batch(BatchIndex{batches_.size() + 1}).get_bytes();
      batches_.emplace_back(bytes.begin(), bytes.end());
    }
  }

  [[nodiscard]] std::unique_ptr<nat::StandaloneNat> restore_state(bool is_from_disk) const {
    auto nat = std::make_unique<nat::StandaloneNat>(layout_);
    std::vector<log::BatchView> views;
    for (const auto& batch : batches_) views.emplace_back(batch.data());
    EXPECT_TRUE(is_from_disk ? load_disk_batches(nat->get_state(), views)
                             : Replayer(nat->get_state()).replay(views));
    nat->resume(views.back().get_header().position);
    return nat;
  }

  void lose_power() {
    const BatchIndex first_batch = std::max<BatchIndex>(durable_batch_, 1);
    batches_.resize(first_batch.get_value() + random_() % (batches_.size() - first_batch.get_value() + 1));
    for (Emission& emission : emissions_) {
      emission.is_lost |= emission.batch > batches_.size();
      emission.batch = std::min<BatchIndex>(emission.batch, BatchIndex{batches_.size()});
    }
    for (auto& [key, binding] : bindings_) {
      if (binding.expiry_ms <= real_time_ms_) continue;
      outcome_.lost_mapping_count += binding.batch > batches_.size() ? 1 : 0;
      // The lost tail may have established it.
      if (key.first == packet::Protocol::kTcp && !std::exchange(binding.is_established, true))
        binding.expiry_ms = real_time_ms_ + scenario_.tcp_established_ms;
    }
    waiting_keys_.clear();
    now_ = log::BatchView(batches_.back().data()).get_header().group_time_ms;
    adopt(restore_state(/*is_from_disk=*/true));
    nat_->advance_time(now_);
    if (scenario_.starts_quarantine) nat_->start_recovery_quarantine(scenario_.has_unknown_ports);
    collect_batches();
    if (scenario_.waits_for_disk) nat_->get_executor().set_durable_batch(durable_batch_);
  }

  static void apply_event(const nat::NatEvent& event, std::map<Endpoint, nat::NatEvent>& owners) {
    using enum nat::NatEventKind;
    const auto [owner, was_free] = owners.try_emplace({event.external_address, event.first_port}, event);
    const bool is_owned = event.kind == kPortsReserved || event.kind == kPortsAllocated;
    ASSERT_TRUE(was_free ? is_owned : event.kind != kPortsReserved);
    if (was_free) return;
    EXPECT_EQ(owner->second.inside_address, event.inside_address);
    EXPECT_EQ(owner->second.kind, event.kind == kPortsReleased ? kPortsAllocated : kPortsReserved);
    owner->second = event;
    if (!is_owned) owners.erase(owner);
  }

  void check_audit_events() {
    std::map<Endpoint, nat::NatEvent> owners;  // The last event of each owned block, by its first port.
    auto emission = emissions_.begin();
    for (BatchIndex batch = 1; batch <= batches_.size(); ++batch) {
      std::vector<nat::NatEvent> events;
      nat::extract_events(log::BatchView(batches_[(batch - 1).get_value()].data()), events);
      for (const nat::NatEvent& event : events) {
        // The static mappings carry no packet.
        if (event.protocol == packet::Protocol::kNone && nat::is_port_event(event.kind))
          apply_event(event, owners);
      }
      for (; emission != emissions_.end() && emission->batch == batch; ++emission) {
        Endpoint block = emission->external;
        block.port -= (block.port - nat::kFirstDynamicPort) % scenario_.block_size;
        const auto owner = owners.find(block);
        outcome_.unaudited_count +=
            owner == owners.end() || owner->second.inside_address != emission->inside_address ||
                    (owner->second.kind == nat::NatEventKind::kPortsReserved && !emission->is_lost)
                ? 1
                : 0;
      }
    }
    EXPECT_TRUE(emission == emissions_.end());
  }

  void check_replicas() {
    const std::uint64_t digest = nat_->get_state().compute_digest();
    for (const bool is_from_disk : {false, true}) {
      const auto replica = restore_state(is_from_disk);
      EXPECT_EQ(replica->get_state().compute_digest(), digest);
      // A new primary takes the batches of implicit reservations from these.
      const nat::PortPool& pool = nat_->get_state().pool;
      for (std::uint32_t block = 0; block < pool.get_block_count(); ++block)
        ASSERT_EQ(replica->get_state().pool.blocks.get_batch(block), pool.blocks.get_batch(block)) << block;
    }
    SnapshotScanner scanner(nat_->get_state(), 0, {.position = nat_->get_log().get_position()});
    nat::NatState loaded(layout_, 1);
    SnapshotLoader(loaded).load_snapshot(scan_snapshot(scanner));
    EXPECT_TRUE(loaded.rebuild_derived_state(1));
    EXPECT_EQ(loaded.compute_digest(), digest);
    for (std::uint32_t index = 0; index < loaded.pool.get_address_count(); ++index)
      EXPECT_EQ(loaded.pool.count_spare_blocks(index), nat_->get_state().pool.count_spare_blocks(index));
  }

  Scenario scenario_;
  std::mt19937_64 random_;
  nat::NatLayout layout_;
  std::unique_ptr<nat::StandaloneNat> nat_;
  std::optional<nat::IdleReserver> reserver_;
  std::optional<nat::Sweeper> sweeper_;
  GroupTimeMs now_ = 0;
  GroupTimeMs real_time_ms_ = 0;
  BatchIndex durable_batch_ = 0;
  std::deque<std::vector<std::uint8_t>> batches_;
  std::vector<packet::FlowKey> waiting_keys_;
  std::map<std::pair<packet::Protocol, Endpoint>, Binding> bindings_;
  std::vector<Emission> emissions_;
  Outcome outcome_;
};

Outcome run_seeds(const Scenario& scenario) {
  Outcome total;
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    const Outcome outcome =
        PowerLossRun(scenario, seed * 1000 + scenario.block_size + scenario.active_percent).run();
    total.double_bound_count += outcome.double_bound_count;
    total.unaudited_count += outcome.unaudited_count;
    total.lost_mapping_count += outcome.lost_mapping_count;
    total.emitted_count += outcome.emitted_count;
  }
  return total;
}

class PowerLossAtAnyFill : public testing::TestWithParam<std::tuple<std::uint32_t, std::uint32_t>> {};

TEST_P(PowerLossAtAnyFill, BindsNoPortTwiceAndLosesNoAuditRecord) {
  const Outcome outcome = run_seeds({std::get<0>(GetParam()), std::get<1>(GetParam())});
  EXPECT_EQ(outcome.double_bound_count, 0);
  EXPECT_EQ(outcome.unaudited_count, 0);
  EXPECT_GT(outcome.lost_mapping_count, 0);
  EXPECT_GT(outcome.emitted_count, 10'000);
}

INSTANTIATE_TEST_SUITE_P(BlockSizeAndActivePercent, PowerLossAtAnyFill,
                         testing::Combine(testing::Values(20, 64, 200, 4032),
                                          testing::Values(10, 45, 90, 150)));

class PowerLossWithReloads : public testing::TestWithParam<std::uint32_t> {};

TEST_P(PowerLossWithReloads, BindsNoPortTwiceAndLosesNoAuditRecord) {
  const Outcome outcome = run_seeds({.block_size = GetParam(), .active_percent = 90, .has_reloads = true});
  EXPECT_EQ(outcome.double_bound_count, 0);
  EXPECT_EQ(outcome.unaudited_count, 0);
  EXPECT_GT(outcome.lost_mapping_count, 0);
  EXPECT_GT(outcome.emitted_count, 1000);
}

INSTANTIATE_TEST_SUITE_P(BlockSize, PowerLossWithReloads, testing::Values(1, 2, 16, 63, 65, 32'256, 64'512));

TEST(PowerLoss, AQuarantineThatEndsEarlyOutlastsTheOtherTimeouts) {
  for (const std::uint32_t block_size : {20, 200}) {
    const Outcome outcome = run_seeds(
        {.block_size = block_size, .active_percent = 90, .tcp_established_ms = 1'000'000, .format_level = 0});
    EXPECT_EQ(outcome.double_bound_count, 0);
    EXPECT_EQ(outcome.unaudited_count, 0);
    EXPECT_GT(outcome.emitted_count,
              run_seeds({.block_size = block_size, .active_percent = 90, .format_level = 0}).emitted_count *
                  9 / 10);
  }
}

// The power losses are far enough apart for the short quarantine to end.
const Scenario kTcpScenario{
    .active_percent = 150, .tcp_established_ms = 6000, .tcp_percent = 60, .steps_between_losses = 150};

class PowerLossWithTcp : public testing::TestWithParam<std::tuple<std::uint32_t, bool>> {};

TEST_P(PowerLossWithTcp, GivesNoLostConnectionsPortAwayOnAFullAddress) {
  Scenario scenario = kTcpScenario;
  std::tie(scenario.block_size, scenario.has_reloads) = GetParam();
  const Outcome outcome = run_seeds(scenario);
  EXPECT_EQ(outcome.double_bound_count, 0);
  EXPECT_EQ(outcome.unaudited_count, 0);
  EXPECT_GT(outcome.lost_mapping_count, 0);
  EXPECT_GT(outcome.emitted_count, 1000);
}

INSTANTIATE_TEST_SUITE_P(BlockSizeAndReloads, PowerLossWithTcp,
                         testing::Combine(testing::Values(2, 20, 64, 200, 4032), testing::Bool()));

// Their blocks are often full, so their reserved ports are in a spare block or have just been freed.
TEST(PowerLoss, BusySubscribersBindNoPortTwice) {
  for (const nat::FormatLevel level : {0, 1}) {
    for (const std::uint32_t port_quota : {128, 4096}) {
      const Outcome outcome = run_seeds({.active_percent = 3,
                                         .tcp_established_ms = level == 0 ? kTimeoutMs : 6000,
                                         .tcp_percent = level == 0 ? 0U : 40U,
                                         .steps_between_losses = 150,
                                         .format_level = level,
                                         .inside_port_count = 2000,
                                         .port_quota = port_quota});
      EXPECT_EQ(outcome.double_bound_count, 0);
      EXPECT_EQ(outcome.unaudited_count, 0);
      EXPECT_GT(outcome.lost_mapping_count, 0);
      EXPECT_GT(outcome.emitted_count, 1000);
    }
  }
}

// It has no unknown port in fact, so avoiding them must keep every known one. Assigned blocks have no events.
TEST(PowerLoss, AvoidingUnknownPortsKeepsTheQuarantineInEveryKindOfPool) {
  for (const std::uint32_t block_size : {100, 2000}) {
    for (const bool is_deterministic : {false, true}) {
      Scenario scenario = kTcpScenario;
      scenario.block_size = block_size;
      scenario.active_percent = 20;
      scenario.has_unknown_ports = true;
      scenario.is_deterministic = is_deterministic;
      const Outcome outcome = run_seeds(scenario);
      EXPECT_EQ(outcome.double_bound_count, 0);
      EXPECT_GT(outcome.emitted_count, 1000);
    }
  }
}

TEST(PowerLoss, LevelZeroGivesTcpPortsAwayOnAFullAddress) {
  Scenario scenario = kTcpScenario;
  scenario.format_level = 0;
  EXPECT_GT(run_seeds(scenario).double_bound_count, 0);
}

TEST(PowerLoss, AFinalizationKeepsTheRunningQuarantine) {
  for (const int step : {100, 200, 300}) {
    const Outcome outcome =
        run_seeds({.active_percent = 90, .tcp_percent = 50, .format_level = 0, .finalization_step = step});
    EXPECT_EQ(outcome.double_bound_count, 0);
    EXPECT_EQ(outcome.unaudited_count, 0);
  }
}

TEST(PowerLoss, WithoutTheQuarantinePortsAreBoundTwice) {
  EXPECT_GT(run_seeds({.starts_quarantine = false}).double_bound_count, 0);
}

TEST(PowerLoss, WithoutTheWaitPortsAreBoundTwiceAndAuditRecordsAreLost) {
  const Outcome outcome = run_seeds({.active_percent = 90, .waits_for_disk = false});
  EXPECT_GT(outcome.double_bound_count, 0);
  EXPECT_GT(outcome.unaudited_count, 0);
}

}  // namespace
}  // namespace ftnat::recovery
