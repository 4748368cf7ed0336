// The port on models of the drivers i40e, ixgbe and mlx5, as DPDK 22.11's source has them. The linker sends
// the port's calls to the functions __wrap_*, which pass them to the ring driver unless `nic` is set.
#include <rte_flow.h>
#include <rte_mbuf_dyn.h>

#include <map>

#include "tests/dpdk/device_set_fixture.h"

namespace ftnat::dpdk {
namespace {

struct NicModel {
  bool accepts_transport_rules = true;
  std::uint16_t hash_table_size = 128;
  bool has_resizable_hash_table = false;
  std::uint32_t device_flags = RTE_ETH_DEV_INTR_LSC;

  // What the port has configured.
  std::vector<rte_flow_item_type> last_rule_items{};
  std::vector<std::uint16_t> hash_table{};
  std::vector<bool> ring_drop_flags{};
  bool has_link_interrupt = false;
  std::uint64_t no_inline_flag = 0;
};

std::optional<NicModel> nic;

class NicGuard {
 public:
  explicit NicGuard(NicModel model = {}) { nic = std::move(model); }
  NicGuard(const NicGuard&) = delete;
  NicGuard& operator=(const NicGuard&) = delete;
  ~NicGuard() { nic.reset(); }
};

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker dictates these names.
extern "C" {

decltype(rte_eth_dev_info_get) __real_rte_eth_dev_info_get;
int __wrap_rte_eth_dev_info_get(std::uint16_t port_id, rte_eth_dev_info* information) {
  const int result = __real_rte_eth_dev_info_get(port_id, information);
  if (nic) {
    information->reta_size = nic->hash_table_size;
    information->dev_flags = &nic->device_flags;
  }
  return result;
}

decltype(rte_eth_dev_configure) __real_rte_eth_dev_configure;
int __wrap_rte_eth_dev_configure(std::uint16_t port_id, std::uint16_t receive_count,
                                 std::uint16_t transmit_count, const rte_eth_conf* configuration) {
  rte_eth_conf ring_configuration = *configuration;
  if (nic) {
    nic->has_link_interrupt = configuration->intr_conf.lsc != 0;
    ring_configuration.intr_conf.lsc = 0;
  }
  return __real_rte_eth_dev_configure(port_id, receive_count, transmit_count, &ring_configuration);
}

decltype(rte_eth_rx_queue_setup) __real_rte_eth_rx_queue_setup;
int __wrap_rte_eth_rx_queue_setup(std::uint16_t port_id, std::uint16_t queue_id, std::uint16_t ring_size,
                                  unsigned socket, const rte_eth_rxconf* configuration, rte_mempool* pool) {
  if (nic) nic->ring_drop_flags.push_back(configuration != nullptr && configuration->rx_drop_en != 0);
  return __real_rte_eth_rx_queue_setup(port_id, queue_id, ring_size, socket, configuration, pool);
}

// mlx5 looks for its flag only here.
decltype(rte_eth_dev_start) __real_rte_eth_dev_start;
int __wrap_rte_eth_dev_start(std::uint16_t port_id) {
  if (const int bit = rte_mbuf_dynflag_lookup("mlx5_fine_granularity_inline", nullptr); nic && bit >= 0)
    nic->no_inline_flag = std::uint64_t{1} << bit;
  return __real_rte_eth_dev_start(port_id);
}

decltype(rte_eth_dev_rss_reta_update) __real_rte_eth_dev_rss_reta_update;
int __wrap_rte_eth_dev_rss_reta_update(std::uint16_t port_id, rte_eth_rss_reta_entry64* groups,
                                       std::uint16_t size) {
  if (!nic) return __real_rte_eth_dev_rss_reta_update(port_id, groups, size);
  if (size != nic->hash_table_size && !nic->has_resizable_hash_table) return -EINVAL;
  nic->hash_table.clear();
  for (std::size_t index = 0; index < size; ++index)
    nic->hash_table.push_back(groups[index / RTE_ETH_RETA_GROUP_SIZE].reta[index % RTE_ETH_RETA_GROUP_SIZE]);
  return 0;
}

decltype(rte_flow_create) __real_rte_flow_create;
rte_flow* __wrap_rte_flow_create(std::uint16_t port_id, const rte_flow_attr* attributes,
                                 const rte_flow_item* pattern, const rte_flow_action* actions,
                                 rte_flow_error* error) {
  if (!nic) return __real_rte_flow_create(port_id, attributes, pattern, actions, error);
  while (pattern[1].type != RTE_FLOW_ITEM_TYPE_END) ++pattern;
  if (!nic->accepts_transport_rules &&
      (pattern->type == RTE_FLOW_ITEM_TYPE_TCP || pattern->type == RTE_FLOW_ITEM_TYPE_UDP))
    return nullptr;
  nic->last_rule_items.push_back(pattern->type);
  return reinterpret_cast<rte_flow*>(&nic);
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace {

// On i40e, a rule that ends in IPv4 matches neither TCP nor UDP.
TEST_F(DeviceSetTest, BgpAndBfdHaveFlowRulesOfTheirOwn) {
  const NicGuard guard;
  start_device(port::DpdkControl::kTap);
  EXPECT_THAT(nic->last_rule_items, testing::IsSupersetOf({RTE_FLOW_ITEM_TYPE_IPV4, RTE_FLOW_ITEM_TYPE_TCP,
                                                           RTE_FLOW_ITEM_TYPE_UDP}));
}

TEST_F(DeviceSetTest, TheControlThreadAloneReadsTheQueueOfAcceptedFlowRules) {
  const NicGuard guard({.accepts_transport_rules = false});
  start_device(port::DpdkControl::kTap);
  const WireFrame session_frame = build_frame(kVlanIds[0], 0, 64, kHostAddress);
  inject_frame(kTrafficQueueCount, session_frame);
  for (std::size_t worker = 0; worker < kWorkerCount; ++worker) receive_frames(worker);
  EXPECT_FALSE(rte_ring_empty(receive_rings[kTrafficQueueCount]));
  EXPECT_THAT(take_control_frames(), testing::ElementsAre(session_frame));
}

TEST_F(DeviceSetTest, ControlFramesThatTheFlowRulesMissPassAFullWorkerAndAStalledOne) {
  const NicGuard guard;
  start_device(port::DpdkControl::kTap);
  const WireFrame discovery_frame = build_frame(kVlanIds[0], 0, 86, 0, RTE_ETHER_TYPE_IPV6);
  inject_numbered_frames(0, 4000);
  inject_frame(0, discovery_frame);
  for (int call = 0; call < 100; ++call) receive_frames(0);
  inject_frame(1, discovery_frame);
  EXPECT_THAT(take_control_frames(), testing::ElementsAre(discovery_frame, discovery_frame));
}

// Otherwise one full ring of an ixgbe or igb device stops all of its queues.
TEST_F(DeviceSetTest, EveryReceiveRingDropsItsOwnOverflow) {
  const NicGuard guard;
  start_device(port::DpdkControl::kTap);
  EXPECT_EQ(nic->ring_drop_flags, std::vector(kTrafficQueueCount + 1, true));
}

// Otherwise each query of the link calls the driver, where mlx5 waits for the kernel's RTNL lock.
TEST_F(DeviceSetTest, ADeviceReportsItsLinkByInterruptIfItCan) {
  const NicGuard guard;
  start_device(port::DpdkControl::kTap);
  EXPECT_TRUE(nic->has_link_interrupt);
}

// mlx5's table has one entry for each queue if their number is a power of two, and takes any size.
TEST_F(DeviceSetTest, ASmallHashTableIsEnlargedSoThatTheQueuesGetEqualShares) {
  const NicGuard guard({.hash_table_size = 4, .has_resizable_hash_table = true});
  create_ring_device();
  const EthernetDevice device(
      settings.sides[0].device,
      {.pools = std::vector(4, wire_pool), .traffic_queue_count = 3, .ring_size = kRingSize, .mtu = 1500});
  ASSERT_FALSE(device.is_control_queue_hashed());
  for (const int queue : {0, 1, 2}) {
    const auto entry_count = static_cast<double>(std::ranges::count(nic->hash_table, queue));
    EXPECT_NEAR(entry_count / static_cast<double>(nic->hash_table.size()), 1.0 / 3, 0.01) << queue;
  }
}

TEST_F(DeviceSetTest, AHashTableOfAFixedSizeLeavesOutTheControlQueue) {
  const NicGuard guard({.hash_table_size = kTrafficQueueCount + 1});
  start_device(port::DpdkControl::kTap);
  EXPECT_THAT(nic->hash_table, testing::ElementsAre(0, 1, 2, 3, 0));
}

// With mprq_en=1, mlx5 receives into buffers that it attaches to the mbufs.
TEST_F(DeviceSetTest, AnExternalBufferReturnsToItsDriverAfterTheTransmit) {
  start_device(port::DpdkControl::kNone);
  const WireFrame frame = build_frame(kVlanIds[0], 1);
  WireFrame buffer(2048);
  int free_count = 0;
  rte_mbuf_ext_shared_info shared{[](void* /*address*/, void* count) { ++*static_cast<int*>(count); },
                                  &free_count, 1};
  rte_mbuf* mbuf = rte_pktmbuf_alloc(wire_pool);
  rte_pktmbuf_attach_extbuf(mbuf, buffer.data(), RTE_BAD_IOVA, buffer.size(), &shared);
  rte_pktmbuf_reset_headroom(mbuf);
  std::ranges::copy(frame, rte_pktmbuf_append(mbuf, frame.size()));
  ASSERT_EQ(rte_ring_enqueue(receive_rings[0], mbuf), 0);
  ASSERT_TRUE(queues.workers[0]->enqueue(receive_frames(0).at(0), 0, kNeverNs));
  queues.workers[0]->flush();
  EXPECT_THAT(take_frames(transmit_rings[0]), testing::ElementsAre(frame));
  EXPECT_EQ(free_count, 1);
}

// With eight queues or more, mlx5 copies a short frame into its descriptor, where no erasure reaches it.
TEST_F(DeviceSetTest, AFrameThatMayHaveToBeErasedIsNotCopiedIntoItsDescriptor) {
  const NicGuard guard;
  start_device(port::DpdkControl::kNone, /*erases_late_frames=*/true);
  inject_numbered_frames(0, 1);
  ASSERT_TRUE(queues.workers[0]->enqueue(receive_frames(0).at(0), 0, kNeverNs));
  queues.workers[0]->flush();
  void* object = nullptr;
  ASSERT_EQ(rte_ring_dequeue(transmit_rings[0], &object), 0);
  EXPECT_NE(static_cast<rte_mbuf*>(object)->ol_flags & nic->no_inline_flag, 0);
  rte_pktmbuf_free(static_cast<rte_mbuf*>(object));
}

}  // namespace
}  // namespace ftnat::dpdk
