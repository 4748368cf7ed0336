#include <fmt/format.h>
#include <sys/socket.h>

#include <fstream>
#include <random>
#include <set>

#include "base/threads.h"
#include "telemetry/audit_file.h"
#include "tests/io/free_port.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

constexpr std::size_t kSampleCount = 10'000;
constexpr std::uint32_t kBlockSize = 16;

// A packet that was emitted at time_ms or shortly before.
struct Observation {
  Ipv4Address subscriber;
  Endpoint external;
  std::int64_t time_ms;
};

void copy_to_file(const std::stop_token& stop_token, const FileDescriptor& connection,
                  const std::filesystem::path& path) {
  std::ofstream file(path, std::ios::binary);
  std::array<char, 4096> buffer;
  pollfd descriptor{.fd = connection.get(), .events = POLLIN};
  for (bool is_readable = true; is_readable || !stop_token.stop_requested();) {
    is_readable = wait_for_events({&descriptor, 1}, 10'000'000);
    if (!is_readable) continue;
    const ssize_t length = read(connection.get(), buffer.data(), buffer.size());
    if (length <= 0) return;
    file.write(buffer.data(), length);
  }
}

// Stores each TCP connection's data in a file of `directory`.
void collect_ipfix(const std::stop_token& stop_token, const Endpoint& address,
                   const std::filesystem::path& directory) {
  const FileDescriptor listener = create_bound_socket(SOCK_STREAM, address);
  listen(listener.get(), 8);
  std::vector<std::jthread> readers;
  while (!stop_token.stop_requested()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
    FileDescriptor connection(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!connection.is_open()) continue;
    readers.emplace_back(copy_to_file, std::move(connection), directory / std::to_string(readers.size()));
  }
}

// "SUBSCRIBER ADDRESS FIRST_PORT" for each block allocation that ipfixDump decodes.
std::set<std::string> decode_allocations(const std::filesystem::path& directory) {
  std::set<std::string> allocations;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    std::istringstream words(run_program({"ipfixDump", "--data", "--in", entry.path()}).output);
    std::map<std::string, std::string> fields;
    for (std::string name, word; words >> word; name = word) {
      if (word != ":") continue;
      words >> fields[name];
      if (name != "natEvent" || fields[name] != "16") continue;
      allocations.insert(fmt::format("{} {} {}", fields["sourceIPv4Address"],
                                     fields["postNATSourceIPv4Address"], fields["portRangeStart"]));
    }
  }
  return allocations;
}

class OperationsAudit : public RunningGroup {
 protected:
  // Opens connections from ever new subscribers, so that blocks change hands, until `is_done`.
  void run_traffic(const std::function<bool()>& is_done) {
    ASSERT_TRUE(wait_until(
        [&] {
          const std::vector<Datagram> requests = make_requests(next_subscriber_, 32);
          next_subscriber_ = (next_subscriber_ + 32) % 65536;
          const std::int64_t start_ms = get_wall_time_ms();
          const auto emitted = send_datagrams(requests, Side::kInside, 50);
          const std::int64_t end_ms = get_wall_time_ms();
          // After a stall of this process the block may already have been released.
          if (end_ms - start_ms > config_.nat.timeouts.udp_ms) return false;
          for (const auto& [index, datagram] : emitted)
            observations_.push_back({requests[index].source.address, datagram.source, end_ms});
          return is_done();
        },
        60));
  }

  void observe_packets(std::size_t count) {
    run_traffic([&, end = observations_.size() + count] { return observations_.size() >= end; });
  }

  void wait_until_trails_are_complete() {
    for (const NodeConfig& node : config_.nodes) {
      EXPECT_TRUE(wait_until([&] {
        const AuditCoverage coverage =
            compute_coverage(read_audit_directory(node.data_directory / kAuditDirectoryName, kNoAddresses));
        return !coverage.get_spans().empty() && coverage.find_gaps().empty() &&
               coverage.get_spans().back().last_time.wall_ms > observations_.back().time_ms;
      })) << node.name;
    }
  }

  void check_lookup(const Observation& observation, const NodeConfig& node) const {
    const std::string time = fmt::format("{}.{:03}", observation.time_ms / 1000, observation.time_ms % 1000);
    const CommandResult result =
        run_command({"lookup", to_string(observation.external), "--at", time, "--node", node.name});
    EXPECT_EQ(result.exit_code, 0) << result.output;
    EXPECT_THAT(result.output, testing::HasSubstr("\n" + to_string(observation.subscriber) + " ")) << time;
  }

  std::vector<Observation> observations_;
  std::uint32_t next_subscriber_ = 0;
};

TEST_F(OperationsAudit, LookupAndIpfixAreRightAfterTwoCrashes) {
  const Endpoint collector_address = resolve_endpoint(find_free_address()).value();
  const TemporaryDirectory ipfix_directory;
  config_.telemetry.ipfix_collector = to_string(collector_address);
  config_.layout.port_block_size = kBlockSize;
  config_.nat.external_prefixes = {parse_prefix("203.0.113.0/31").value()};
  config_.nat.timeouts.udp_ms = 200;
  config_.nat.timeouts.port_block_quarantine_ms = 100;
  {
    const std::jthread collector(collect_ipfix, collector_address, ipfix_directory.get_path());
    start_group();
    for (const bool is_disk_replaced : {true, false}) {
      const NodeIndex primary = wait_until_protected();
      observe_packets(5000);
      nodes_[primary].reset();
      if (is_disk_replaced) std::filesystem::remove_all(config_.nodes[primary].data_directory);
      observe_packets(2000);
      start_node(primary);
      observe_packets(2000);
    }
    wait_until_trails_are_complete();
    for (const auto& node : nodes_) node->send_signal(SIGTERM);
    for (const auto& node : nodes_) node->wait_for_exit(60'000);
  }

  const std::set<std::string> allocations = decode_allocations(ipfix_directory.get_path());
  std::set<Endpoint> blocks;
  for (const auto& [subscriber, external, time_ms] : observations_) {
    const std::uint16_t first_port = external.port / kBlockSize * kBlockSize;
    ASSERT_TRUE(allocations.contains(
        fmt::format("{} {} {}", to_string(subscriber), to_string(external.address), first_port)));
    blocks.insert({external.address, first_port});
  }
  EXPECT_LT(blocks.size(), observations_.size() / 2) << "blocks must change hands";

  std::ranges::shuffle(observations_, std::mt19937(1));
  const std::size_t thread_count = std::clamp(std::thread::hardware_concurrency() / 2, 2U, 16U);
  run_on_threads(thread_count, [&](std::size_t thread_index) {
    for (std::size_t index = thread_index; index < kSampleCount && !HasFailure(); index += thread_count) {
      check_lookup(observations_.at(index), config_.nodes[index % kGroupSize]);
    }
  });
}

}  // namespace
}  // namespace ftnat
