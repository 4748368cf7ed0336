// Usage: bulkless_node CONFIG NODE
// Runs a node like `ftnat run`. It cannot open a bulk channel, so each of its fetches fails.
#include "base/errors.h"
#include "node/run_node.h"

namespace ftnat {
namespace {

class BulklessNetwork final : public group::PeerNetwork {
 public:
  explicit BulklessNetwork(std::unique_ptr<group::PeerNetwork> network) : network_(std::move(network)) {}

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
  std::unique_ptr<group::BulkChannel> open_bulk_channel(NodeIndex /*peer*/) override {
    throw std::runtime_error("this node opens no bulk channel");
  }
  std::unique_ptr<group::BulkChannel> accept_bulk_channel(std::uint32_t timeout_ms) override {
    return network_->accept_bulk_channel(timeout_ms);
  }
  [[nodiscard]] std::optional<std::string> get_refusal(NodeIndex peer) const override {
    return network_->get_refusal(peer);
  }

 private:
  const std::unique_ptr<group::PeerNetwork> network_;
};

}  // namespace
}  // namespace ftnat

int main(int argc, char** argv) {
  FTNAT_ASSERT(argc == 3);
  const ftnat::config::Config config = ftnat::config::load_config(argv[1]);
  ftnat::node::run_node(config, ftnat::config::find_node(config, argv[2]),
                        {.wrap_network = [](std::unique_ptr<ftnat::group::PeerNetwork> network) {
                          return std::make_unique<ftnat::BulklessNetwork>(std::move(network));
                        }});
}
