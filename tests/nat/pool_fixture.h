#pragma once

#include <gmock/gmock.h>

#include <set>

#include "nat/pool/idle_reserver.h"
#include "nat/translate/standalone.h"

namespace ftnat::nat::pool_test {

constexpr std::uint32_t kFirstInside = 0x64400000;
constexpr std::uint32_t kFirstExternal = 0xC6120000;
constexpr std::uint32_t kBlockCount = kDynamicPortCount / 64;

// One worker's view. The disks have nothing beyond the last sync_disks().
class PoolTest : public testing::Test {
 protected:
  void start_nat() {
    nat_.emplace(layout_, settings_, 1);
    reserver_.emplace(nat_->get_executor(), 0, 1);
    sweeper_.emplace(nat_->get_executor(), 0, 1, GroupTimeMs{0}, true);
    sync_disks();
  }

  void seal_batch() {
    nat_->seal_batch();
    extract_events(nat_->get_log().get_batch(nat_->get_log().get_last_batch()), events_);
  }

  void start_recovery(bool has_unknown_ports = false) {
    nat_->advance_time(now_);
    seal_batch();
    nat_->start_recovery_quarantine(has_unknown_ports);
  }

  void sync_disks() {
    seal_batch();
    nat_->get_executor().set_durable_batch(nat_->get_log().get_last_batch());
  }

  void run_idle(GroupTimeMs duration_ms, GroupTimeMs step_ms = 10) {
    for (const GroupTimeMs end_ms = now_ + duration_ms; now_ < end_ms; now_ += step_ms) {
      while (!sweeper_->sweep_all(now_)) seal_batch();
      while (reserver_->is_due(now_)) reserver_->run_step(now_);
      sync_disks();
    }
  }

  Decision send(std::uint32_t subscriber, std::uint16_t port, std::uint16_t remote_port = 80) {
    if (!nat_->get_executor().get_stream().has_space(log::Stream::kMaxCapacityBytes / 2)) seal_batch();
    packet::FlowInput input{{{kFirstInside + subscriber}, {0xC6130001}, port, remote_port, protocol_}};
    if (protocol_ == packet::Protocol::kTcp) input.tcp.flags = packet::kTcpSyn;
    return nat_->get_executor().process(input, now_, true);
  }

  Decision send_with_sync(std::uint32_t subscriber, std::uint16_t port) {
    const Decision decision = send(subscriber, port);
    if (decision.drop_reason != packet::DropReason::kDiskWait) return decision;
    sync_disks();
    return send(subscriber, port);
  }

  // Each of the subscribers sends from port_count ports in turn. Returns the number of refused packets.
  std::size_t count_refusals(std::uint32_t first_subscriber, std::uint32_t subscriber_count,
                             std::uint16_t port_count, std::uint16_t first_port = 0) {
    std::size_t count = 0;
    for (std::uint32_t index = 0; index < subscriber_count * port_count; ++index) {
      const Decision decision =
          send_with_sync(first_subscriber + index / port_count, first_port + index % port_count);
      count += decision.drop_reason != packet::DropReason::kNone ? 1 : 0;
    }
    return count;
  }

  // The external endpoints of those of the subscriber's port_count new mappings that are not refused.
  std::set<Endpoint> open_mappings(std::uint32_t subscriber, std::uint16_t first_port,
                                   std::uint16_t port_count) {
    std::set<Endpoint> endpoints;
    for (std::uint16_t index = 0; index < port_count; ++index) {
      const Decision decision = send_with_sync(subscriber, first_port + index);
      if (decision.drop_reason == packet::DropReason::kNone) endpoints.insert(decision.translated);
    }
    return endpoints;
  }

  static std::size_t count_common(const std::set<Endpoint>& left, const std::set<Endpoint>& right) {
    return std::ranges::count_if(left, [&](Endpoint endpoint) { return right.contains(endpoint); });
  }

  // Assigns blocks of one further address to the inside addresses of a prefix with that length.
  void use_deterministic_pool(std::uint8_t prefix_length, std::uint32_t block_size) {
    settings_.pools = {{.name = "fixed",
                        .prefixes = {{Ipv4Address{kFirstExternal + 256}, 32}},
                        .port_block_size = block_size,
                        .allocation = Allocation::kDeterministic}};
    set_external_prefixes(settings_, {{Ipv4Address{kFirstExternal}, 32}});
    SubscriberClass keys = make_class(settings_);
    keys.name = keys.pool = "fixed";
    keys.subscribers = {{Ipv4Address{kFirstInside}, prefix_length}};
    settings_.classes = {keys};
  }

  PortPool& get_pool() { return nat_->get_state().pool; }
  std::uint32_t count_subscriber_blocks(std::uint32_t subscriber) {
    return BlockTree(get_pool().blocks, nat_->get_state().subscribers.get_derived(subscriber)).count_blocks();
  }
  std::uint32_t count_owned_blocks(std::uint32_t address_index) {
    return get_pool().addresses.get_derived(address_index).owned_block_count.get();
  }

  NatLayout layout_{.max_connections = 200'000};
  NatSettings settings_{.inside_prefixes = {{Ipv4Address{kFirstInside}, 21}},
                        .external_prefixes = {{Ipv4Address{kFirstExternal}, 29}},
                        .filtering = Filtering::kEndpointIndependent,
                        .timeouts = {.udp_ms = 1000, .port_block_quarantine_ms = 500}};
  packet::Protocol protocol_ = packet::Protocol::kUdp;  // Of send().
  GroupTimeMs now_ = 1;
  std::vector<NatEvent> events_;
  std::optional<StandaloneNat> nat_;
  std::optional<IdleReserver> reserver_;
  std::optional<Sweeper> sweeper_;
};

}  // namespace ftnat::nat::pool_test
