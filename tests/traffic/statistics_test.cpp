// Sampling, histograms, the binding table and the outage analysis, on exact inputs.
#include <gtest/gtest.h>

#include <set>

#include "bench/traffic/binding_table.h"
#include "bench/traffic/period_recorder.h"
#include "bench/traffic/sampling.h"

namespace ftnat::bench {
namespace {

TEST(SamplingTest, PartitionsTogetherFollowZipf) {
  constexpr double kExponent = 0.9;
  constexpr int kDrawCount = 400'000;
  const std::vector<RangeSampler> samplers = partition_zipf({50'000, 50'000, 0}, kExponent);
  double total_weight = 0;
  double top_tenth_weight = 0;
  for (int rank = 1; rank <= 100'000; ++rank) {
    total_weight += std::pow(rank, -kExponent);
    if (rank == 10'000) top_tenth_weight = total_weight;
  }
  EXPECT_NEAR(samplers[0].get_total_weight(), total_weight / 2, 0.02);
  EXPECT_NEAR(samplers[1].get_total_weight(), total_weight / 2, 0.02);
  EXPECT_EQ(samplers[2].get_total_weight(), 0);
  Random random(1, 0);
  double top_count = 0;
  double top_tenth_count = 0;
  for (int draw = 0; draw < kDrawCount; ++draw) {
    const std::uint32_t index = samplers[draw % 2].draw(random);
    ASSERT_LT(index, 50'000U);
    top_count += draw % 2 == 0 && index == 0;
    top_tenth_count += index < 5000;
  }
  EXPECT_NEAR(top_count / kDrawCount, 1 / total_weight, 0.002);
  EXPECT_NEAR(top_tenth_count / kDrawCount, top_tenth_weight / total_weight, 0.005);
}

TEST(SamplingTest, PermutationIsABijection) {
  Random random(1, 0);
  for (std::uint32_t count = 1; count < 200; ++count) {
    const Permutation permutation(count, random);
    std::set<std::uint32_t> values;
    for (std::uint32_t index = 0; index < count; ++index) values.insert(permutation.apply(index));
    ASSERT_EQ(values.size(), count);
    ASSERT_EQ(*values.rbegin(), count - 1);
  }
}

TEST(LatencyHistogramTest, MergedQuantilesAreWithinABucket) {
  std::array<LatencyHistogram, 2> halves;
  for (std::uint64_t index = 1; index <= 100'000; ++index) halves[index % 2].record(index * 1000);
  halves[0].merge(halves[1]);
  for (const double quantile : {0.00001, 0.5, 0.99, 0.999, 1.0}) {
    EXPECT_GE(halves[0].get_quantile_us(quantile), quantile * 99'999);
    EXPECT_LE(halves[0].get_quantile_us(quantile), quantile * 100'000 * 65 / 64);
  }
  EXPECT_EQ(LatencyHistogram().get_quantile_us(0.5), 0);
}

// One segment, nearly full, with the clock about to wrap.
TEST(BindingTableTest, AgreesWithAMap) {
  struct Model {
    std::uint16_t owner;
    int connection_count;
    WrappingMs expiry_ms;
  };
  BindingTable table(1);
  std::map<std::uint16_t, Model> models;
  Random random(1, 0);
  for (WrappingMs now_ms = UINT32_MAX - 100'000; now_ms != 100'000; ++now_ms) {
    const auto port = static_cast<std::uint16_t>(random.draw_below(2000));
    Model& model = models.try_emplace(port, Model{0, 0, now_ms}).first->second;
    if (model.connection_count > 0 && random.draw_chance(0.7)) {
      const WrappingMs expiry_ms = now_ms + random.draw_below(4000);
      table.release({{{1}, model.owner}, {{2}, port}, 1}, expiry_ms);
      --model.connection_count;
      if (subtract_times(expiry_ms, model.expiry_ms) > 0) model.expiry_ms = expiry_ms;
      continue;
    }
    const auto owner = static_cast<std::uint16_t>(random.draw_below(2));
    auto expected = owner == model.owner ? BindingTable::Claim::kShared : BindingTable::Claim::kConflict;
    if (model.connection_count == 0 && subtract_times(model.expiry_ms, now_ms) <= 0)
      expected = BindingTable::Claim::kNew;
    ASSERT_EQ(table.acquire({{{1}, owner}, {{2}, port}, 1}, now_ms), expected);
    if (expected != BindingTable::Claim::kShared) model = {owner, 0, now_ms};
    ++model.connection_count;
  }
}

// Three seconds with 100 packets in each millisecond, every tenth a first packet. get_latency_ms returns the
// latency of the packet scheduled at time_ms, or nothing if it is lost. The nodes take turns.
PeriodResult analyze_period(const std::vector<MarkedFault>& faults,
                            const std::function<std::optional<double>(double, PacketClass)>& get_latency_ms,
                            const std::vector<RefusalWindow>& refusals = {},
                            std::uint32_t forwarding_node_count = 1) {
  PeriodRecorder recorder(0, 3);
  for (int index = 0; index < 300'000; ++index) {
    const MonotonicNs time_ns = index * (10 * kMicrosecondNs);
    const PacketClass packet_class = index % 10 == 0 ? PacketClass::kFirst : PacketClass::kOrdinary;
    const PacketSummary packet{packet_class, time_ns, packet_class == PacketClass::kOrdinary,
                               index % kGroupSize};
    recorder.record_offered(packet_class, time_ns);
    if (const std::optional<double> latency_ms =
            get_latency_ms(static_cast<double>(index) / 100, packet_class)) {
      recorder.record_delivered(packet, time_ns + convert_s_to_ns(*latency_ms / 1000), 100);
    } else {
      recorder.record_lost(packet, 1);
    }
  }
  return recorder.analyze(3, faults, refusals, forwarding_node_count);
}

const std::vector<MarkedFault> kFault = {{kSecondNs}};

TEST(OutageAnalysisTest, RunsUntilTheBacklogHasDrained) {
  const PeriodResult result =
      analyze_period(kFault, [](double time_ms, PacketClass) -> std::optional<double> {
        if (time_ms >= 999 && time_ms < 1030) return std::nullopt;
        if (time_ms >= 1030 && time_ms < 1040) return 11 - (time_ms - 1030);
        if (time_ms >= 1500 && time_ms < 1505) return 5;  // A scheduling gap.
        return time_ms == 2500.01 ? std::nullopt : std::optional(0.01);
      });
  EXPECT_DOUBLE_EQ(result.faults[0].outage_ms, 40);
  EXPECT_EQ(result.faults[0].lost_packets, 3100U);
  EXPECT_DOUBLE_EQ(result.faults[0].loss_ms, 29.99);
  EXPECT_EQ(result.slow_threshold_us, 1000);
  EXPECT_EQ(result.lost_packets, 1U);
  EXPECT_EQ(result.latency_all.get_max_us(), 5000);
  EXPECT_NEAR(result.latency_established.get_max_us(), 10'990, 1);
  EXPECT_EQ(result.lost_established_packets, 1U);
  EXPECT_EQ(result.faults[0].lost_established_packets, 2790U);
  EXPECT_EQ(result.faults[0].lost_packets_by_node, (std::array<std::uint64_t, 3>{1034, 1033, 1033}));
  EXPECT_EQ(result.emitted_packets_by_node[0], 100'000U - 1034);
}

TEST(OutageAnalysisTest, SlowPacketsDoNotGiveAFaultTheLossesOfTheNext) {
  const PeriodResult result = analyze_period({{kSecondNs}, {2 * kSecondNs}}, [](double time_ms, PacketClass) {
    const bool is_lost = (time_ms >= 1000 && time_ms < 1003) || (time_ms >= 1999 && time_ms < 2001);
    return is_lost ? std::nullopt : std::optional(time_ms >= 1000 && time_ms < 2100 ? 5 : 0.01);
  });
  EXPECT_DOUBLE_EQ(result.faults[0].outage_ms, 1100);
  EXPECT_EQ(result.faults[0].lost_packets, 300U);
  EXPECT_EQ(result.faults[1].lost_packets, 200U);
}

TEST(OutageAnalysisTest, UnmarkedLossOfOneForwardingNodeIsAnOutage) {
  const auto find_outages = [](int packets_per_loss, std::uint32_t forwarding_node_count) {
    const auto get_latency_ms = [packets_per_loss](double time_ms, PacketClass) {
      const bool is_lost =
          time_ms >= 1000 && time_ms < 1012 && std::lround(time_ms * 100) % packets_per_loss == 0;
      return is_lost ? std::nullopt : std::optional(0.01);
    };
    return analyze_period({}, get_latency_ms, {}, forwarding_node_count).unmarked_outages;
  };
  const std::vector<Outage> outages = find_outages(3, kGroupSize);
  ASSERT_EQ(outages.size(), 1U);
  EXPECT_DOUBLE_EQ(outages[0].outage_ms, 12);
  EXPECT_EQ(outages[0].lost_packets, 400U);
  EXPECT_TRUE(find_outages(3, 1).empty());
  EXPECT_TRUE(find_outages(9, kGroupSize).empty()) << "a third of one node's packets";
  EXPECT_TRUE(find_outages(4, kGroupSize).empty()) << "a quarter of every node's packets";
}

// The first packets after a crash wait for the election, and a crash of the gateway then loses them.
TEST(OutageAnalysisTest, AnUnmarkedOutageRunsUntilASparseFirstPacketPasses) {
  PeriodRecorder recorder(0, 3);
  for (int index = 0; index < 15'000; ++index) {
    const int time_ms = index / 5;
    const MonotonicNs time_ns = index * (200 * kMicrosecondNs);
    const bool is_first = index % 100 == 0;
    const PacketSummary packet{is_first ? PacketClass::kFirst : PacketClass::kOrdinary, time_ns, !is_first,
                               0};
    recorder.record_offered(is_first ? PacketClass::kFirst : PacketClass::kOrdinary, time_ns);
    if ((time_ms >= 1000 && time_ms < (is_first ? 1350 : 1200)) || (is_first && time_ms == 1400)) {
      recorder.record_lost(packet, 1);
    } else {
      recorder.record_delivered(packet, time_ns + kMicrosecondNs, 100);
    }
  }
  const PeriodResult result = recorder.analyze(3, {}, {}, 1);
  ASSERT_EQ(result.unmarked_outages.size(), 1U);
  EXPECT_DOUBLE_EQ(result.unmarked_outages[0].outage_ms, 341);
  EXPECT_EQ(result.lost_packets - result.unmarked_outages[0].lost_packets, 1U);
}

TEST(OutageAnalysisTest, ReportsEveryDelayOutsideTheOutage) {
  const PeriodResult result = analyze_period(kFault, [](double time_ms, PacketClass packet_class) {
    const auto is_within = [time_ms](double start_ms, double end_ms) {
      return time_ms >= start_ms && time_ms < end_ms;
    };
    if (is_within(1000, 1005)) return 5.0;
    if (is_within(1020, 1022) || is_within(1024, 1025)) return 2.0;
    return is_within(2500, 2700) && packet_class == PacketClass::kFirst ? 150.0 : 0.01;
  });
  EXPECT_DOUBLE_EQ(result.faults.at(0).outage_ms, 5);
  EXPECT_TRUE(result.unmarked_outages.empty());
  std::vector<std::array<double, 4>> delays;
  delays.reserve(result.delays.size());
  for (const auto& [start_s, duration_ms, max_us, max_steady_us] : result.delays)
    delays.push_back({start_s, duration_ms, static_cast<double>(max_us), static_cast<double>(max_steady_us)});
  EXPECT_EQ(delays, (std::vector<std::array<double, 4>>{{1.02, 5, 2000, 2000}, {2.5, 200, 150'000, 10}}));
}

TEST(OutageAnalysisTest, RunsUntilNewConnectionsPass) {
  const PeriodResult result = analyze_period(kFault, [](double time_ms, PacketClass packet_class) {
    const double end_ms = packet_class == PacketClass::kFirst ? 1200 : 1030;
    return time_ms >= 1000 && time_ms < end_ms ? std::nullopt : std::optional(0.01);
  });
  EXPECT_DOUBLE_EQ(result.faults[0].outage_ms, 200);
}

TEST(OutageAnalysisTest, SteadyRefusalsDoNotExtendIt) {
  int first_count = 0;
  const PeriodResult result = analyze_period(
      kFault,
      [&](double time_ms, PacketClass packet_class) {
        const bool is_refused = packet_class == PacketClass::kFirst && ++first_count % 5 == 0;
        return is_refused || (time_ms >= 1000 && time_ms < 1030) ? std::nullopt : std::optional(0.01);
      },
      {{.count = 6000}});
  EXPECT_DOUBLE_EQ(result.faults[0].outage_ms, 30);
  EXPECT_EQ(result.lost_packets, 0U);
  EXPECT_EQ(result.faults[0].lost_packets, 3000U - 60);
}

TEST(OutageAnalysisTest, RefusalsThatStartAfterAFaultAreNoOutage) {
  const auto get_latency_ms = [](double time_ms, PacketClass packet_class) {
    const bool is_refused = packet_class == PacketClass::kFirst && time_ms >= 1100 && time_ms < 2500;
    return is_refused || (time_ms >= 1000 && time_ms < 1030) ? std::nullopt : std::optional(0.01);
  };
  const PeriodResult result = analyze_period(kFault, get_latency_ms, {{.count = 14'000}});
  EXPECT_DOUBLE_EQ(result.faults[0].outage_ms, 30);
  EXPECT_EQ(result.faults[0].lost_packets, 3000U);
  EXPECT_EQ(result.lost_packets, 0U);
}

TEST(OutageAnalysisTest, AFirstPacketIsLostUnlessARefusalAtItsTimeExplainsIt) {
  const auto count_losses = [](const std::vector<RefusalWindow>& refusals) {
    const auto get_latency_ms = [](double time_ms, PacketClass packet_class) {
      const bool is_lost = packet_class == PacketClass::kFirst && time_ms >= 500 && time_ms < 510;
      return is_lost ? std::nullopt : std::optional(0.01);
    };
    return analyze_period({}, get_latency_ms, refusals).lost_packets;
  };
  EXPECT_EQ(count_losses({}), 100U);
  EXPECT_EQ(count_losses({{455 * kMillisecondNs, 505 * kMillisecondNs, 45},
                          {505 * kMillisecondNs, 555 * kMillisecondNs, 55}}),
            0U);
  EXPECT_EQ(count_losses({{500 * kMillisecondNs, 550 * kMillisecondNs, 99}}), 1U);
  EXPECT_EQ(count_losses({{0, 499 * kMillisecondNs, 100}, {2 * kSecondNs, 3 * kSecondNs, 100}}), 100U);
  EXPECT_EQ(count_losses({RefusalWindow()}), 100U) << "the NAT sent no host unreachable";
}

TEST(OutageAnalysisTest, WithoutTheNodesCountsAHostUnreachableShowsARefusal) {
  PeriodRecorder recorder(0, 1);
  for (const std::int64_t time_ms : {100, 110, 500}) {
    recorder.record_offered(PacketClass::kFirst, convert_ms_to_ns(time_ms));
    recorder.record_lost({PacketClass::kFirst, convert_ms_to_ns(time_ms)}, 1);
  }
  recorder.record_unreachable(100 * kMillisecondNs);
  const PeriodResult result = recorder.analyze(1, {}, {RefusalWindow()});
  EXPECT_EQ(result.refusal_packets, 2U);
  EXPECT_EQ(result.lost_packets, 1U);
}

TEST(OutageAnalysisTest, ASlowRunReportsItsHigherThreshold) {
  EXPECT_EQ(analyze_period({}, [](double, PacketClass) { return 2; }).slow_threshold_us, 6000);
}

// Every fifth millisecond has a first packet, which waits 4 ms for a sync before the fault.
TEST(OutageAnalysisTest, OnlyARiseInTheLatencyOfRareFirstPacketsIsAnOutage) {
  const auto measure_outage = [](MonotonicNs later_latency_ns) {
    PeriodRecorder recorder(0, 3);
    for (int index = 0; index < 15'000; ++index) {
      const bool is_first = index % 25 == 24;
      const PacketSummary packet{is_first ? PacketClass::kFirst : PacketClass::kOrdinary,
                                 index * (200 * kMicrosecondNs)};
      const MonotonicNs sync_ns = packet.scheduled_ns < kSecondNs ? 4 * kMillisecondNs : later_latency_ns;
      recorder.record_offered(packet.packet_class, packet.scheduled_ns);
      recorder.record_delivered(packet, packet.scheduled_ns + (is_first ? sync_ns : kMicrosecondNs), 100);
    }
    return recorder.analyze(3, kFault, {}).faults.at(0);
  };
  EXPECT_EQ(measure_outage(4 * kMillisecondNs).outage_ms, 0);
  EXPECT_FALSE(measure_outage(13 * kMillisecondNs).has_ended);
}

// As above, and the packet after each first one ends a handshake, so it waits for a sync too.
TEST(OutageAnalysisTest, TheSyncsOfOtherPacketsExcuseNoSlowSteadyPacket) {
  const auto measure_outage = [](MonotonicNs later_latency_ns) {
    PeriodRecorder recorder(0, 3);
    for (int index = 0; index < 15'000; ++index) {
      const PacketSummary packet{
          .packet_class = index % 25 == 22 ? PacketClass::kFirst : PacketClass::kOrdinary,
          .scheduled_ns = index * (200 * kMicrosecondNs),
          .is_handshake_or_close = index % 25 == 23};
      const bool needs_sync = packet.packet_class == PacketClass::kFirst || packet.is_handshake_or_close;
      const MonotonicNs steady_ns = packet.scheduled_ns < 2 * kSecondNs ? kMicrosecondNs : later_latency_ns;
      recorder.record_offered(packet.packet_class, packet.scheduled_ns);
      recorder.record_delivered(packet, packet.scheduled_ns + (needs_sync ? 4 * kMillisecondNs : steady_ns),
                                100);
    }
    return recorder.analyze(3, {{2 * kSecondNs}}, {}).faults.at(0);
  };
  EXPECT_EQ(measure_outage(kMicrosecondNs).outage_ms, 0);
  EXPECT_FALSE(measure_outage(1100 * kMicrosecondNs).has_ended);
}

TEST(OutageAnalysisTest, ReportsNoOutageAndAnUnendedOne) {
  const PeriodResult result = analyze_period({{kSecondNs}, {2 * kSecondNs}}, [](double time_ms, PacketClass) {
    return time_ms >= 2000 ? std::nullopt : std::optional(0.01);
  });
  EXPECT_EQ(result.faults[0].outage_ms, 0);
  EXPECT_DOUBLE_EQ(result.faults[1].outage_ms, 1000);
  EXPECT_FALSE(result.faults[1].has_ended);
}

TEST(OutageAnalysisTest, PacketsInFlightAtALaterFaultBelongToIt) {
  const PeriodResult result =
      analyze_period({{kSecondNs}, {1500 * kMillisecondNs}}, [](double time_ms, PacketClass) {
        return time_ms >= 1498 && time_ms < 1530 ? std::nullopt : std::optional(0.01);
      });
  EXPECT_EQ(result.faults[0].outage_ms, 0);
  EXPECT_EQ(result.faults[1].lost_packets, 3200U);
}

TEST(OutageAnalysisTest, PacketsInFlightBelongToAFaultThatDelaysNoLaterPacket) {
  const PeriodResult result = analyze_period({{kSecondNs}}, [](double time_ms, PacketClass) {
    return time_ms >= 999 && time_ms < 1000 ? std::nullopt : std::optional(0.01);
  });
  EXPECT_EQ(result.faults[0].outage_ms, 0);
  EXPECT_EQ(result.faults[0].lost_packets, 100U);
  EXPECT_EQ(result.lost_packets, 0U);
}

TEST(OutageAnalysisTest, AFaultWithoutAnOutageGetsNoLossOfAnotherNode) {
  const auto count_other_losses = [](MarkedFault::NodeMask loss_nodes) {
    const auto get_latency_ms = [](double time_ms, PacketClass) {
      return std::lround(time_ms * 100) == 99'901 ? std::nullopt : std::optional(0.01);  // At node 1.
    };
    return analyze_period({{.time_ns = kSecondNs, .loss_nodes = loss_nodes}}, get_latency_ms).lost_packets;
  };
  EXPECT_EQ(count_other_losses(0b010), 0U);
  EXPECT_EQ(count_other_losses(0b101), 1U);
  EXPECT_EQ(count_other_losses(0), 1U);
}

TEST(OutageAnalysisTest, PacketsThatASlowNodeHeldBelongToItsOwnFault) {
  const PeriodResult result = analyze_period(
      {{kSecondNs}, {1200 * kMillisecondNs}, {1500 * kMillisecondNs}}, [](double time_ms, PacketClass) {
        const auto is_within = [=](double start_ms, double end_ms) {
          return time_ms >= start_ms && time_ms < end_ms;
        };
        const bool is_lost = is_within(1000, 1010) || is_within(1440, 1441) || is_within(1500, 1530);
        return is_lost ? std::nullopt : std::optional(is_within(1000, 1530) ? 60 : 0.01);
      });
  EXPECT_EQ(result.faults[0].lost_packets, 1000U);
  EXPECT_EQ(result.faults[1].lost_packets, 0U);
  EXPECT_EQ(result.faults[2].lost_packets, 3100U);
  EXPECT_EQ(result.lost_packets, 0U);
}

TEST(OutageAnalysisTest, AFaultKeepsLossesThatContinueThroughALaterOne) {
  const PeriodResult result =
      analyze_period({{kSecondNs}, {1200 * kMillisecondNs}}, [](double time_ms, PacketClass) {
        return time_ms >= 1000 && time_ms < 1300 ? std::nullopt : std::optional(0.01);
      });
  EXPECT_EQ(result.faults[0].lost_packets, 30'000U);
}

TEST(OutageAnalysisTest, LatencyOfASlowLinkIsNotAnOutage) {
  const PeriodResult result = analyze_period({{kSecondNs, 10}}, [](double time_ms, PacketClass) {
    return std::optional(time_ms >= 1000 && time_ms < 2000 ? 10.2 : 0.01);
  });
  EXPECT_EQ(result.faults[0].outage_ms, 0);
}

}  // namespace
}  // namespace ftnat::bench
