// How often new mappings wait for slow disks, and that avoiding a wait costs no port block
// (journal/reservation-margin.md).
#include <fmt/format.h>

#include <deque>
#include <random>

#include "tests/nat/pool_fixture.h"

namespace ftnat::nat::pool_test {
namespace {

// Subscribers whose mappings arrive at random, with disks that lag.
class DiskWaits : public PoolTest {
 protected:
  static constexpr std::uint64_t kStepMs = 5;

  struct Load {
    std::vector<double> rates;  // Of each subscriber, in mappings a second.
    std::uint32_t dns_percent = 0;
  };
  struct Result {
    std::uint64_t created_count = 0;
    std::uint64_t wait_count = 0;
    std::uint64_t refusal_count = 0;
    std::uint32_t max_port_count = 0;  // Of one subscriber.
    // Averages for the whole pool.
    double allocated_block_count = 0;
    double spare_block_count = 0;
  };

  void start_load(Load load) {
    load_ = std::move(load);
    next_ports_.assign(load_.rates.size(), 0);
    unsynced_batches_.clear();
    random_.seed(1);
    now_ = 1;
    start_nat();
    run_idle(1000);
  }

  Result run_load(std::uint32_t duration_s, std::uint64_t sync_ms) {
    std::discrete_distribution<std::uint32_t> subscribers(load_.rates.begin(), load_.rates.end());
    std::poisson_distribution<> arrivals(std::reduce(load_.rates.begin(), load_.rates.end()) * kStepMs /
                                         1000);
    const Executor& executor = nat_->get_executor();
    const std::uint64_t old_created_count = executor.get_created_count();
    const std::uint64_t old_wait_count = executor.get_disk_wait_count();
    Result result;
    for (std::uint32_t second = 0; second < duration_s; ++second) {
      for (std::uint64_t step = 0; step < 1000 / kStepMs; ++step) {
        for (int count = arrivals(random_); count > 0; --count) open_mapping(subscribers(random_), result);
        advance_step(sync_ms);
      }
      for (std::uint32_t index = 0; index < get_pool().get_address_count(); ++index) {
        result.allocated_block_count += get_pool().count_allocated_blocks(index);
        result.spare_block_count += get_pool().count_spare_blocks(index);
      }
    }
    result.allocated_block_count /= duration_s;
    result.spare_block_count /= duration_s;
    result.created_count = executor.get_created_count() - old_created_count;
    result.wait_count = executor.get_disk_wait_count() - old_wait_count;
    return result;
  }

  // Every hundredth subscriber of workloads/kenmare.toml.
  void start_reference_load() {
    layout_.max_connections = 400'000;
    settings_ = {.inside_prefixes = {{Ipv4Address{kFirstInside}, 17}},
                 .external_prefixes = {{Ipv4Address{kFirstExternal}, 24}},
                 .timeouts = {.udp_ms = 160'000, .dns_ms = 12'000}};
    Load load{.dns_percent = 50};
    for (int index = 0; index < 20'000; ++index)
      load.rates.push_back(std::min(25.0, 900 * std::pow(100 * index + 50, -0.7)));
    start_load(std::move(load));
  }

  // What implicit reservations add to the ports that a recovery would quarantine.
  double compute_implicit_percent() {
    const PortPool& pool = get_pool();
    double implicit_count = 0;
    double other_count = 0;
    for (std::uint32_t block = 0; block < pool.get_block_count(); ++block) {
      if (pool.get_owner(block) == kNoIndex) continue;
      const std::uint64_t set_bits =
          nat_->get_state().load_reservations(pool.get_owner(block)).row.get_ports(block);
      implicit_count += std::popcount(pool.get_implicitly_reserved_ports(block) & ~set_bits);
      other_count += std::popcount(pool.get_bound_ports(block) | set_bits);
    }
    return 100 * implicit_count / other_count;
  }

 private:
  void open_mapping(std::uint32_t subscriber, Result& result) {
    const std::uint16_t remote_port = random_() % 100 < load_.dns_percent ? 53 : 80;
    const packet::DropReason reason = send(subscriber, next_ports_[subscriber]++, remote_port).drop_reason;
    if (reason == packet::DropReason::kPoolExhausted || reason == packet::DropReason::kAddressExhausted)
      ++result.refusal_count;
    result.max_port_count = std::max(result.max_port_count,
                                     nat_->get_state().subscribers.get_derived(subscriber).port_count.get());
  }

  void advance_step(std::uint64_t sync_ms) {
    while (sweeper_->is_due(now_)) sweeper_->sweep_step(now_, /*has_spare_time=*/true);
    while (reserver_->is_due(now_)) reserver_->run_step(now_);
    nat_->seal_batch();
    unsynced_batches_.push_back(nat_->get_log().get_last_batch());
    for (; unsynced_batches_.size() > sync_ms / kStepMs; unsynced_batches_.pop_front())
      nat_->get_executor().set_durable_batch(unsynced_batches_.front());
    now_ += kStepMs;
  }

  Load load_;
  std::vector<std::uint16_t> next_ports_;
  std::deque<BatchIndex> unsynced_batches_;
  std::mt19937 random_;
};

TEST_F(DiskWaits, SubscribersAtTheirQuotaTakeOnlyTheBlocksThatItFills) {
  settings_.inside_prefixes = {{Ipv4Address{kFirstInside}, 28}};
  settings_.max_ports_per_subscriber = 192;
  settings_.timeouts.udp_ms = 3000;
  start_load({std::vector(16, 100.0)});
  const Result result = run_load(30, 20);
  EXPECT_GT(result.created_count, 20'000);
  EXPECT_EQ(result.max_port_count, 192);
  for (std::uint32_t subscriber = 0; subscriber < 16; ++subscriber)
    EXPECT_EQ(count_subscriber_blocks(subscriber), 3);
}

TEST_F(DiskWaits, AQuotaOfOneBlockTakesNoOther) {
  settings_.inside_prefixes = {{Ipv4Address{kFirstInside}, 28}};
  settings_.max_ports_per_subscriber = 64;
  start_load({std::vector(16, 100.0)});
  EXPECT_EQ(run_load(10, 20).max_port_count, 64);
  for (std::uint32_t subscriber = 0; subscriber < 16; ++subscriber)
    EXPECT_EQ(count_subscriber_blocks(subscriber), 1);
}

// 2,500 mappings need 40 blocks.
TEST_F(DiskWaits, SlowSyncsCostBusySubscribersNoBlocks) {
  settings_.inside_prefixes = {{Ipv4Address{kFirstInside}, 29}};
  const auto count_blocks = [&](std::uint64_t sync_ms) {
    start_load({std::vector(8, 2500 / 90.0)});
    const Result result = run_load(200, sync_ms);
    EXPECT_GT(result.created_count, 40'000);
    EXPECT_LE(result.allocated_block_count, 8 * 44);
    return result.allocated_block_count;
  };
  settings_.timeouts = {.udp_ms = 80'000};
  EXPECT_EQ(count_blocks(200), count_blocks(5));
  // After the short quarantine, a block is often released while it has reserved ports.
  settings_.timeouts.port_block_quarantine_ms = 500;
  count_blocks(200);
}

// Quotas of three blocks need nine tenths of the address.
TEST_F(DiskWaits, QuotasThatFitTheAddressCauseNoRefusal) {
  settings_.external_prefixes = {{Ipv4Address{kFirstExternal}, 32}};
  settings_.max_ports_per_subscriber = 192;
  settings_.timeouts.udp_ms = 3000;
  start_load({std::vector(kBlockCount / 3 * 9 / 10, 70.0)});
  EXPECT_EQ(run_load(10, 20).refusal_count, 0);
  EXPECT_EQ(get_pool().count_allocated_blocks(0), kBlockCount / 3 * 9 / 10 * 3);
}

// 430 subscribers with 128 mappings need 860 of the 1,008 blocks. The first 260 replace 8 expired mappings
// within one sync. With the larger quota, nothing but their demand limits their blocks.
TEST_F(DiskWaits, MappingsWithinOneSyncCauseNoLaterRefusal) {
  constexpr std::uint32_t kEarlySubscriberCount = 260;
  settings_.inside_prefixes = {{Ipv4Address{kFirstInside}, 23}};
  settings_.external_prefixes = {{Ipv4Address{kFirstExternal}, 32}};
  settings_.timeouts = {.udp_ms = 300'000, .dns_ms = 2000};
  for (const std::uint32_t quota : {128, 4096}) {
    SCOPED_TRACE(quota);
    settings_.max_ports_per_subscriber = quota;
    start_load({});
    ASSERT_EQ(count_refusals(0, kEarlySubscriberCount, 120), 0);
    for (std::uint32_t index = 0; index < kEarlySubscriberCount * 8; ++index) {
      sync_disks();
      ASSERT_EQ(send(index / 8, 3000 + index % 8, 53).drop_reason, packet::DropReason::kNone);
    }
    run_idle(6000, 100);
    ASSERT_EQ(nat_->get_state().subscribers.get_derived(0).port_count.get(), 120);
    EXPECT_EQ(count_refusals(0, kEarlySubscriberCount, 8, 120), 0);
    EXPECT_EQ(get_pool().count_allocated_blocks(0), 2 * kEarlySubscriberCount);
    EXPECT_EQ(count_refusals(kEarlySubscriberCount, 170, 128), 0);
  }
}

// Run it with --gtest_also_run_disabled_tests.
TEST_F(DiskWaits, DISABLED_PrintsTheWaitsAndTheBlocks) {
  const auto print_rows = [&](const std::string& name, std::uint32_t warm_up_s, std::uint32_t duration_s) {
    if (warm_up_s != 0) run_load(warm_up_s, 5);
    for (const std::uint64_t sync_ms : {5, 20, 200}) {
      const std::uint64_t old_bytes = nat_->get_executor().get_stream().get_appended_bytes();
      const Result result = run_load(duration_s, sync_ms);
      fmt::print("| {} | {} | {} of {} | {} | {:.0f} | {:.0f} | {:.1f} | {:.1f}% |\n", name, sync_ms,
                 result.wait_count, result.created_count, result.refusal_count, result.allocated_block_count,
                 result.spare_block_count,
                 static_cast<double>(nat_->get_executor().get_stream().get_appended_bytes() - old_bytes) /
                     static_cast<double>(result.created_count),
                 compute_implicit_percent());
    }
  };
  start_reference_load();
  print_rows("Reference", 600, 300);
  for (const std::uint32_t port_count : {60, 250, 1000, 2500}) {
    settings_ = {.inside_prefixes = {{Ipv4Address{kFirstInside}, 26}},
                 .external_prefixes = {{Ipv4Address{kFirstExternal}, 29}},
                 .timeouts = {.udp_ms = 80'000}};
    start_load({std::vector(64, port_count / 90.0)});
    print_rows(fmt::format("64 subscribers with {} mappings", port_count), 600, 600);
  }
  for (const std::uint32_t quota : {128, 192, 4096}) {
    settings_.max_ports_per_subscriber = quota;
    settings_.external_prefixes = {{Ipv4Address{kFirstExternal}, 28}};
    settings_.timeouts.udp_ms = quota * 15;
    start_load({std::vector(64, 100.0)});
    print_rows(fmt::format("64 subscribers at a quota of {}", quota), 200, 100);
  }
  // The demand grows to nine tenths of one address within a minute.
  for (const std::uint32_t port_count : {50, 1000}) {
    settings_ = {.inside_prefixes = {{Ipv4Address{kFirstInside}, 22}},
                 .external_prefixes = {{Ipv4Address{kFirstExternal}, 32}},
                 .timeouts = {.udp_ms = 80'000}};
    start_load({std::vector(kBlockCount * 9 / 10 / (port_count / 64 + 2), port_count / 90.0)});
    print_rows(fmt::format("A crowded address, {} mappings each", port_count), 0, 600);
  }
}

}  // namespace
}  // namespace ftnat::nat::pool_test
