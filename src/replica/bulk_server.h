// Accepts the bulk channels that peers open, and serves each on its own thread.
#pragma once

#include <thread>

#include "group/peer_network.h"

namespace ftnat::replica {

class BulkServer {
 public:
  // Receives a channel with its first message, which is not empty. It may throw std::runtime_error.
  using Handler =
      std::function<void(group::BulkChannel& channel, Bytes request, const std::stop_token& stop_token)>;

  BulkServer(group::PeerNetwork& network, Handler handler);

 private:
  void serve_channel(group::BulkChannel& channel, const std::stop_token& stop_token) const;

  Handler handler_;
  std::jthread thread_;
};

}  // namespace ftnat::replica
