#include "port/tunnel/tunnel_port.h"

#include "port/pool_thread.h"
#include "port/tunnel/gateway_client.h"
#include "port/tunnel/pool_transfer.h"

namespace ftnat::port {
namespace {

class TunnelPort final : public QueueSet, public Steering {
 public:
  TunnelPort(const TunnelOptions& options, NodeIndex self, std::size_t max_frame_bytes) {
    for (std::size_t index = 0; index < options.queue_count; ++index)
      queues_.emplace_back(options, self, max_frame_bytes);
    for (std::size_t gateway_index = 0; gateway_index < options.gateways.size(); ++gateway_index) {
      std::vector<QueueConnection*> connections;
      connections.reserve(queues_.size());
      for (TunnelQueue& queue : queues_) connections.push_back(&queue.get_connection(gateway_index));
      clients_.emplace_back(options, gateway_index, self, std::move(connections));
    }
  }

  PortQueue& get_queue(std::size_t worker_index) override { return queues_.at(worker_index); }

  void send_heartbeat(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns) override {
    for (GatewayClient& client : clients_) {
      GatewayClient::OtherGateways others;
      for (const GatewayClient& other : clients_) {
        if (&other == &client) continue;
        others.is_answering |= other.get_path_fault().empty();
        others.is_intact |= other.is_gateway_intact();
      }
      client.send_heartbeat(heartbeat, others, now_ns);
    }
  }

  // One gateway is enough.
  std::string_view get_path_fault(MonotonicNs /*now_ns*/) override {
    for (TunnelQueue& queue : queues_) {
      for (std::size_t index = 0; index < clients_.size(); ++index) {
        if (queue.get_connection(index).was_suspended()) return kSuspensionFault;
      }
    }
    std::string_view fault;
    for (const GatewayClient& client : clients_) {
      fault = client.get_path_fault();
      if (fault.empty()) break;
    }
    return fault;
  }

  // So is one unimpaired gateway: the network prefers the gateway that has the healthiest node.
  PathQuality get_path_quality() override {
    PathQuality quality;
    for (const GatewayClient& client : clients_) {
      if (!client.get_path_fault().empty()) continue;
      quality = client.get_path_quality();
      if (quality.impairment.empty()) break;
    }
    quality.is_network_unreachable = is_network_unreachable();
    return quality;
  }

  Epoch get_fence_epoch() override {
    return std::ranges::max_element(clients_, {}, &GatewayClient::get_fence_epoch)->get_fence_epoch();
  }
  Epoch get_durable_fence_epoch() override {
    return std::ranges::max_element(clients_, {}, &GatewayClient::get_durable_fence_epoch)
        ->get_durable_fence_epoch();
  }

  void set_pool(const AddressSet& pool) {
    pool_ = pool;
    ++policy_count_;
  }
  void set_mtus(SideMtus mtus) {
    for (GatewayClient& client : clients_) client.set_mtus(mtus);
  }
  void poll_pool() {
    if (policy_count_ == 0) return;
    for (GatewayClient& client : clients_) client.update_pool(pool_, policy_count_);
  }

  [[nodiscard]] SideMtus get_max_mtus() const {
    SideMtus mtus = kUnlimitedMtus;
    for (const GatewayClient& client : clients_) mtus = get_min_mtus(mtus, client.get_max_mtus());
    return mtus;
  }

  [[nodiscard]] bool is_network_unreachable() const {
    return std::ranges::none_of(clients_, &GatewayClient::can_gateway_forward);
  }
  [[nodiscard]] bool lacks_gateway() const {
    return std::ranges::count_if(clients_, &GatewayClient::is_gateway_intact) <
           (clients_.size() == 1 ? 1 : 2);
  }

 private:
  // Only the pool thread uses these two.
  AddressSet pool_;
  std::uint64_t policy_count_ = 0;
  std::deque<TunnelQueue> queues_;
  std::deque<GatewayClient> clients_;
};

}  // namespace

TrafficPort create_tunnel_port(const TunnelOptions& options, NodeIndex self, std::size_t max_frame_bytes) {
  const auto port = std::make_shared<TunnelPort>(options, self, max_frame_bytes);
  return watch_pool_thread(
      {.queues = port,
       .steering = port,
       .get_max_mtus = std::bind_front(&TunnelPort::get_max_mtus, port),
       .lacks_gateway = std::bind_front(&TunnelPort::lacks_gateway, port),
       .is_network_unreachable = std::bind_front(&TunnelPort::is_network_unreachable, port),
       .poll_pool = std::bind_front(&TunnelPort::poll_pool, port),
       .set_pool = std::bind_front(&TunnelPort::set_pool, port),
       .set_mtus = std::bind_front(&TunnelPort::set_mtus, port)});
}

}  // namespace ftnat::port
