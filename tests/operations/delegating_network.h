// The base of the test programs that run a node with a fault in its peer network.
#pragma once

#include "base/errors.h"
#include "node/run_node.h"

namespace ftnat {

class DelegatingNetwork : public group::PeerNetwork {
 public:
  explicit DelegatingNetwork(std::unique_ptr<group::PeerNetwork> network) : network_(std::move(network)) {}

  bool send_message(NodeIndex peer, Bytes header, Bytes body) override {
    return network_->send_message(peer, header, body);
  }
  void flush_messages() override { network_->flush_messages(); }
  void reset_connection(NodeIndex peer) override { network_->reset_connection(peer); }
  bool poll(group::PeerListener& listener, std::uint32_t timeout_us) override {
    return network_->poll(listener, timeout_us);
  }
  void send_datagram(NodeIndex peer, Bytes payload) override { network_->send_datagram(peer, payload); }
  void wake() override { network_->wake(); }
  std::unique_ptr<group::BulkChannel> open_bulk_channel(NodeIndex peer) override {
    return network_->open_bulk_channel(peer);
  }
  std::unique_ptr<group::BulkChannel> accept_bulk_channel(std::uint32_t timeout_ms) override {
    return network_->accept_bulk_channel(timeout_ms);
  }
  [[nodiscard]] const Counter* find_accept_step_counter() const override {
    return network_->find_accept_step_counter();
  }
  [[nodiscard]] std::optional<std::string> get_refusal(NodeIndex peer) const override {
    return network_->get_refusal(peer);
  }

 private:
  const std::unique_ptr<group::PeerNetwork> network_;
};

// The arguments are CONFIG and NODE.
template <class Network>
void run_node_with_network(int argc, char** argv) {
  FTNAT_ASSERT(argc == 3);
  const config::Config config = config::load_config(argv[1]);
  node::run_node(config, config::find_node(config, argv[2]),
                 {.wrap_network = [](std::unique_ptr<group::PeerNetwork> network) {
                   return std::make_unique<Network>(std::move(network));
                 }});
}

}  // namespace ftnat
