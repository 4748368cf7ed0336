// A fixture with three node processes on a ring port, UDP traffic, and the command line.
#pragma once

#include <gmock/gmock.h>

#include <map>

#include "admin/admin_client.h"
#include "base/child_process.h"
#include "config/config.h"
#include "port/ring/ring_network.h"
#include "tests/base/test_support.h"

namespace ftnat {

struct CommandResult {
  int exit_code = 0;
  std::string output;  // Standard output and error.
};

// Whether deadlines and zero loss are checked too. See docs/internals/testing.md.
bool is_quiet_host();

CommandResult run_program(const std::vector<std::string>& arguments);

struct Datagram {
  Endpoint source;
  Endpoint destination;
};

constexpr Endpoint kServer{{0xC6130001}, 443};  // 198.19.0.1

// A datagram from port 5000 of each of `count` consecutive subscribers, the first of which is 100.64.0.0 plus
// first_subscriber.
std::vector<Datagram> make_requests(std::uint32_t first_subscriber, std::uint32_t count);

inline std::string get_standby_name(const testing::TestParamInfo<config::Standby>& test) {
  return test.param == config::Standby::kHot ? "Hot" : "Cold";
}

class RunningGroup : public testing::Test {
 protected:
  static constexpr std::int64_t kEmitTimeoutMs = kHangTimeoutS * 1000;

  RunningGroup();
  void TearDown() override;

  void write_config() const;
  // Replaces the ring and its fence, while no node runs.
  void create_ring();
  void start_group();
  void start_node(NodeIndex index);
  void kill_group();
  // Kills all nodes and starts them again. Returns whether `ftnat recover` has then succeeded, with all
  // running.
  [[nodiscard]] bool crash_and_recover_group();
  // The same, but the group may also recover by itself. Returns once it is protected.
  void recover_from_power_loss();
  // Returns the primary, once both replicas are caught up.
  NodeIndex wait_until_protected();
  // Runs `ftnat ARGUMENTS --config FILE`.
  [[nodiscard]] CommandResult run_command(std::vector<std::string> arguments) const;
  // The output of a command that must succeed.
  [[nodiscard]] nlohmann::json run_json_command(std::vector<std::string> arguments) const;
  // Sends at most 256 datagrams, and returns those emitted within timeout_ms, by their index. A timeout
  // that is meant for dropped datagrams is extended, up to the default, until min_count have been emitted.
  // A stall can lose any datagram, so a missing one is retransmitted after 2 s, except on a quiet host.
  std::map<std::size_t, Datagram> send_datagrams(const std::vector<Datagram>& datagrams, Side side,
                                                 std::int64_t timeout_ms = kEmitTimeoutMs,
                                                 std::size_t min_count = 0);
  // Calls `action` while old connections carry traffic both ways and new ones open. Expects no lost
  // connection, no changed translation and no lasting loss; on a quiet host, no lost packet.
  void run_under_load(const std::function<void()>& action);

  TemporaryDirectory directory_;
  config::Config config_;
  std::int64_t protection_timeout_s_ = kHangTimeoutS;
  std::unique_ptr<port::RingNetwork> network_;
  std::array<std::unique_ptr<ChildProcess>, kGroupSize> nodes_;

 private:
  void offer_datagram(const Datagram& datagram, Side side, std::uint32_t tag);

  std::uint32_t retransmission_count_ = 0;
  std::uint32_t next_tag_ = 0;
};

}  // namespace ftnat
