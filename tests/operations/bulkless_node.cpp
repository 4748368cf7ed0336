// Usage: bulkless_node CONFIG NODE
// Runs a node like `ftnat run`. It cannot open a bulk channel, so each of its fetches fails.
#include "tests/operations/delegating_network.h"

namespace ftnat {
namespace {

class BulklessNetwork final : public DelegatingNetwork {
 public:
  using DelegatingNetwork::DelegatingNetwork;

  std::unique_ptr<group::BulkChannel> open_bulk_channel(NodeIndex /*peer*/) override {
    throw std::runtime_error("this node opens no bulk channel");
  }
};

}  // namespace
}  // namespace ftnat

int main(int argc, char** argv) { ftnat::run_node_with_network<ftnat::BulklessNetwork>(argc, argv); }
