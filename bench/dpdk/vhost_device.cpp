#include "bench/dpdk/vhost_device.h"

#include <fmt/format.h>

#include "bench/dpdk/dpdk_plan.h"
#include "dpdk/eal.h"
#include "dpdk/ethernet_device.h"

namespace ftnat::bench {
namespace {

constexpr std::size_t kVhostBurstSize = 32;

// The driver copies each frame before its call returns, so no buffer is in use between two calls.
class VhostDevice final : public SwitchDevice {
 public:
  VhostDevice(const std::string& name, const dpdk::DeviceShape& shape)
      : device_(name, shape), pool_(shape.pools.front()) {}

  void transmit(std::span<Burst> bursts) override {
    dpdk::register_thread();
    for (Burst& burst : bursts) {
      for (std::size_t count = kVhostBurstSize; count == kVhostBurstSize; burst.sent_count += count)
        count = send_frames(device_.get_queue(burst.queue_index), burst.frames.subspan(burst.sent_count));
    }
  }

  void receive(std::size_t first_queue_index, std::size_t queue_count, std::size_t max_count,
               ReceivedCopies& copies) override {
    dpdk::register_thread();
    for (std::size_t index = first_queue_index; index < first_queue_index + queue_count; ++index) {
      std::size_t count = kVhostBurstSize;
      for (std::size_t left_count = max_count; left_count > 0 && count == kVhostBurstSize;
           left_count -= count)
        count = receive_frames(device_.get_queue(index), std::min(left_count, kVhostBurstSize), copies);
    }
  }

  [[nodiscard]] bool is_link_up() const override { return device_.is_link_up(); }

 private:
  [[nodiscard]] std::size_t send_frames(dpdk::QueueAddress queue, std::span<const Frame> frames) const {
    std::array<rte_mbuf*, kVhostBurstSize> mbufs;
    const std::size_t count = std::min(frames.size(), mbufs.size());
    if (count == 0 || rte_pktmbuf_alloc_bulk(pool_, mbufs.data(), count) != 0) return 0;
    for (std::size_t index = 0; index < count; ++index) {
      const Frame& frame = frames[index];
      std::memcpy(rte_pktmbuf_mtod(mbufs[index], void*), frame.data, frame.length);
      mbufs[index]->pkt_len = mbufs[index]->data_len = frame.length;
    }
    const std::size_t sent_count = rte_eth_tx_burst(queue.port_id, queue.queue_id, mbufs.data(), count);
    rte_pktmbuf_free_bulk(mbufs.data() + sent_count, count - sent_count);
    return sent_count;
  }

  static std::size_t receive_frames(dpdk::QueueAddress queue, std::size_t max_count, ReceivedCopies& copies) {
    std::array<rte_mbuf*, kVhostBurstSize> mbufs;
    const std::size_t count = rte_eth_rx_burst(queue.port_id, queue.queue_id, mbufs.data(), max_count);
    for (const rte_mbuf* mbuf : std::span(mbufs).first(count))
      copies.add_copy({rte_pktmbuf_mtod(mbuf, const std::uint8_t*), mbuf->data_len});
    rte_pktmbuf_free_bulk(mbufs.data(), count);
    return count;
  }

  const dpdk::EthernetDevice device_;
  rte_mempool* const pool_;
};

}  // namespace

std::vector<std::unique_ptr<SwitchDevice>> create_vhost_devices(const config::Config& config,
                                                                std::size_t thread_count) {
  const port::DpdkSettings& settings = config.datapath.dpdk;
  const dpdk::PoolShape pool{.buffer_count = thread_count * kVhostBurstSize,
                             .thread_count = thread_count,
                             .frame_bytes = port::kNetworkBufferBytes};
  dpdk::EalOptions options{
      .uses_huge_pages = false,
      .memory_bytes = dpdk::estimate_driver_bytes(settings.queue_count) + pool.estimate_bytes(false),
      .cpu = sched_getcpu()};
  for (NodeIndex node = 0; node < config.nodes.size(); ++node) {
    options.devices.push_back(fmt::format("net_vhost{},iface={},queues={}", node,
                                          get_socket_path(config, node), settings.queue_count + 1));
  }
  dpdk::start_eal(options);
  const dpdk::DeviceShape shape{.pools = std::vector(settings.queue_count + 1, dpdk::create_pool(pool)),
                                .traffic_queue_count = static_cast<std::uint16_t>(settings.queue_count),
                                .ring_size = settings.ring_size,
                                .mtu = settings.mtu};
  std::vector<std::unique_ptr<SwitchDevice>> devices;
  devices.reserve(options.devices.size());
  for (const std::string& name : options.devices)
    devices.push_back(std::make_unique<VhostDevice>(name, shape));
  return devices;
}

}  // namespace ftnat::bench
