#include "tests/operations/running_group.h"

#include <future>

#include "base/files.h"
#include "peer/shared_key.h"
#include "tests/base/free_port.h"
#include "tests/packet/packet_builder.h"

namespace ftnat {
namespace {

// Each queue has its own link, so that no buffer passes between workers through this process, where
// ThreadSanitizer could not follow it.
constexpr std::uint32_t kWorkerCount = 2;
constexpr std::size_t kDrainPollCount = 64;  // A link polls its idle lanes only now and then.
constexpr std::size_t kMaxOutputBytes = std::size_t{1} << 30;
constexpr int kProgramTimeoutMs = 300'000;  // A reload of 10,000 rules is slow under ThreadSanitizer.
constexpr std::chrono::microseconds kPollInterval(100);
constexpr std::size_t kRetransmissionPollCount = 20'000;  // No packet is held for over 750 ms.
constexpr std::uint32_t kMinRoundCount = 9;
constexpr std::size_t kIpSourceOffset = 26;
constexpr std::size_t kUdpOffset = 34;

Datagram parse_datagram(Bytes frame) {
  const auto read_endpoint = [&](std::size_t index) {
    return Endpoint{{test::read_be(frame, kIpSourceOffset + 4 * index, 4)},
                    static_cast<std::uint16_t>(test::read_be(frame, kUdpOffset + 2 * index, 2))};
  };
  return {read_endpoint(0), read_endpoint(1)};
}

}  // namespace

bool is_quiet_host() {
  const char* value = std::getenv("FTNAT_QUIET_HOST");
  return value != nullptr && std::string_view(value) == "1";
}

CommandResult run_program(const std::vector<std::string>& arguments) {
  const TemporaryDirectory directory;
  ChildProcess process(arguments, directory.get_path() / "output");
  return {process.wait_for_exit(kProgramTimeoutMs).value_or(-1),
          read_input_file(directory.get_path() / "output", kMaxOutputBytes)};
}

std::vector<Datagram> make_requests(std::uint32_t first_subscriber, std::uint32_t count) {
  std::vector<Datagram> requests(count);
  for (std::uint32_t index = 0; index < count; ++index)
    requests[index] = {{{0x64400000 + first_subscriber + index}, 5000}, kServer};
  return requests;
}

RunningGroup::RunningGroup()
    : config_(config::parse_config(R"(
nat = {inside_prefixes = "100.64.0.0/16", external_prefixes = "203.0.113.0/26", max_connections = 200000}
replication = {lease_ms = 200, worker_stall_timeout_ms = 5000}
datapath = {worker_count = 2, busy_poll_us = 0}
)",
                                   directory_.get_path() / "ftnat.toml")) {
  for (config::NodeConfig& node : config_.nodes) {
    const HostPort address = find_free_address();
    node.host = address.host;
    node.port = address.port;
    node.metrics_address = to_string(find_free_address());
  }
}

void RunningGroup::TearDown() {
  const std::filesystem::path log_path = directory_.get_path() / "nodes.log";
  if (!HasFailure() || !std::filesystem::exists(log_path)) return;
  std::cerr << read_input_file(log_path, kMaxOutputBytes) << run_command({"status"}).output;
  for (NodeIndex index = 0; index < kGroupSize; ++index) {
    if (const auto exit_code = nodes_[index] ? nodes_[index]->wait_for_exit(0) : std::nullopt)
      std::cerr << "node " << index << " has ended with exit code " << *exit_code << '\n';
  }
}

void RunningGroup::write_config() const { replace_file(config_.path, config::format_config(config_)); }

void RunningGroup::create_ring() {
  network_.reset();
  std::filesystem::remove(config_.datapath.ring_file);
  network_ = std::make_unique<port::RingNetwork>(
      config_.datapath.ring_file,
      port::RingLayout{.queue_count = kWorkerCount, .link_count = kWorkerCount, .buffer_count = 8192});
}

void RunningGroup::start_group() {
  write_config();
  peer::create_shared_key_file(config_.replication.key_file);
  create_ring();
  for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
  wait_until_protected();
}

void RunningGroup::kill_group() {
  for (const auto& node : nodes_) node->send_signal(SIGKILL);
  nodes_ = {};
}

bool RunningGroup::crash_and_recover_group() {
  kill_group();
  for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
  const auto is_running = [](const config::NodeConfig& node) {
    return admin::try_get_node_status(node.admin_socket).has_value();
  };
  return wait_until([&] {
    return std::ranges::all_of(config_.nodes, is_running) && run_command({"recover"}).exit_code == 0;
  });
}

void RunningGroup::recover_from_power_loss() {
  kill_group();
  for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
  ASSERT_TRUE(wait_until(
      [&] { return run_command({"recover"}).exit_code == 0 || run_command({"status"}).exit_code == 0; }));
  wait_until_protected();
}

void RunningGroup::start_node(NodeIndex index) {
  nodes_[index] = std::make_unique<ChildProcess>(
      std::vector<std::string>{FTNAT_PROGRAM, "run", "--config", config_.path, "--node",
                               config_.nodes[index].name, "--bootstrap"},
      directory_.get_path() / "nodes.log");
}

NodeIndex RunningGroup::wait_until_protected() {
  NodeIndex primary = kGroupSize;
  const auto is_protected = [&] {
    primary = kGroupSize;
    for (NodeIndex index = 0; index < kGroupSize; ++index) {
      const auto status = admin::try_get_node_status(config_.nodes[index].admin_socket);
      if (!status || !status->is_protected) return false;
      if (status->is_serving) primary = index;
    }
    return primary != kGroupSize;
  };
  if (!wait_until(is_protected, protection_timeout_s_))
    throw std::runtime_error("the group did not become protected");
  return primary;
}

CommandResult RunningGroup::run_command(std::vector<std::string> arguments) const {
  arguments.insert(arguments.begin(), FTNAT_PROGRAM);
  arguments.insert(arguments.end(), {"--config", config_.path});
  return run_program(arguments);
}

nlohmann::json RunningGroup::run_json_command(std::vector<std::string> arguments) const {
  arguments.emplace_back("--json");
  const CommandResult result = run_command(arguments);
  if (result.exit_code != 0) throw std::runtime_error(arguments[0] + " failed: " + result.output);
  return nlohmann::json::parse(result.output);
}

void RunningGroup::offer_datagram(const Datagram& datagram, Side side, std::uint32_t tag) {
  test::PacketSpec packet{.source = datagram.source, .destination = datagram.destination};
  test::append_be(packet.payload, tag, 4);
  const test::ByteVector bytes = test::build_frame(packet);
  port::OfferedFrame offered{{.length = static_cast<std::uint16_t>(bytes.size()), .side = side},
                             (datagram.source.address.value + datagram.destination.port) % kWorkerCount};
  port::NetworkLink& link = network_->get_link(offered.queue_index);
  link.acquire({&offered, 1});
  if (offered.frame.data != nullptr) std::ranges::copy(bytes, offered.frame.data);
  link.send({&offered, 1});
}

std::map<std::size_t, Datagram> RunningGroup::send_datagrams(const std::vector<Datagram>& datagrams,
                                                             Side side, std::int64_t timeout_ms,
                                                             std::size_t min_count) {
  // A link gives out no buffer of a node that it has not sent to until it has read that node's completions.
  for (std::size_t poll = 0; poll < kDrainPollCount; ++poll)
    network_->get_link(poll % kWorkerCount).receive();
  const std::uint32_t first_tag = next_tag_;
  next_tag_ += datagrams.size();
  std::map<std::size_t, Datagram> emitted;
  std::size_t poll_count_since_offer = 0;
  const auto offer_missing_datagrams = [&] {
    for (std::size_t index = 0; index < datagrams.size(); ++index) {
      if (!emitted.contains(index)) offer_datagram(datagrams[index], side, first_tag + index);
    }
    poll_count_since_offer = 0;
  };
  offer_missing_datagrams();
  const auto has_timed_out = [&, start_ns = get_monotonic_ns()] {
    return get_monotonic_ns() - start_ns >=
           convert_ms_to_ns(emitted.size() < min_count ? kEmitTimeoutMs : timeout_ms);
  };
  for (std::size_t poll = 0; emitted.size() < datagrams.size() && !has_timed_out(); ++poll) {
    std::this_thread::sleep_for(kPollInterval);
    for (const port::EmittedFrame& output : network_->get_link(poll % kWorkerCount).receive()) {
      const Bytes frame(output.frame.data, output.frame.length);
      const std::uint32_t index = test::read_be(frame, kUdpOffset + 8, 4) - first_tag;
      if (output.frame.side != side && index < datagrams.size()) emitted[index] = parse_datagram(frame);
    }
    // Polls measure the interval, so that a stall of this process retransmits nothing.
    if (++poll_count_since_offer == kRetransmissionPollCount && !is_quiet_host()) {
      ++retransmission_count_;
      offer_missing_datagrams();
    }
  }
  return emitted;
}

void RunningGroup::run_under_load(const std::function<void()>& action) {
  const std::vector<Datagram> requests = make_requests(0, 200);
  std::vector<Datagram> replies;
  for (const auto& [index, datagram] : send_datagrams(requests, Side::kInside))
    replies.push_back({kServer, datagram.source});
  ASSERT_EQ(replies.size(), requests.size());
  std::future<void> task = std::async(std::launch::async, action);
  std::uint32_t round = 0;
  std::uint32_t lossy_round_count = 0;
  for (bool is_finished = false; !is_finished || round < kMinRoundCount; ++round) {
    const std::uint32_t earlier_retransmission_count = retransmission_count_;
    is_finished = task.wait_for(std::chrono::milliseconds(2)) == std::future_status::ready;
    // Inbound first: an outbound packet would open a lost connection again.
    const auto inbound = send_datagrams(replies, Side::kOutside);
    ASSERT_EQ(inbound.size(), replies.size()) << "round " << round;
    for (const auto& [index, datagram] : inbound) ASSERT_EQ(datagram.destination, requests[index].source);
    const auto outbound = send_datagrams(requests, Side::kInside);
    ASSERT_EQ(outbound.size(), requests.size()) << "round " << round;
    for (const auto& [index, datagram] : outbound) ASSERT_EQ(datagram.source, replies[index].destination);
    ASSERT_EQ(send_datagrams(make_requests(1000 + round * 4 % 40'000, 4), Side::kInside).size(), 4U)
        << "round " << round;
    lossy_round_count += retransmission_count_ != earlier_retransmission_count ? 1 : 0;
  }
  EXPECT_LT(2 * lossy_round_count, round) << "the median round lost a datagram";
  task.get();
}

}  // namespace ftnat
