#pragma once

#include "group/peer_network.h"

namespace ftnat::test {

// A peer network without peers, which counts the calls of wake().
class IdleNetwork : public group::PeerNetwork {
 public:
  bool send_message(NodeIndex /*peer*/, Bytes /*header*/, Bytes /*body*/) override { return false; }
  void reset_connection(NodeIndex /*peer*/) override {}
  bool poll(group::PeerListener& /*listener*/, std::uint32_t /*timeout_us*/) override { return false; }
  void send_datagram(NodeIndex /*peer*/, Bytes /*payload*/) override {}
  void wake() override { ++wake_count; }
  std::unique_ptr<group::BulkChannel> open_bulk_channel(NodeIndex /*peer*/) override { return nullptr; }
  std::unique_ptr<group::BulkChannel> accept_bulk_channel(std::uint32_t /*timeout_ms*/) override {
    return nullptr;
  }
  [[nodiscard]] std::optional<std::string> get_refusal(NodeIndex /*peer*/) const override { return {}; }

  std::size_t wake_count = 0;
};

}  // namespace ftnat::test
