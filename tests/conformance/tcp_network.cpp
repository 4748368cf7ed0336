#include "tests/conformance/tcp_network.h"

#include <fmt/format.h>

#include <array>
#include <utility>

#include "tests/conformance/tcp_model.h"

namespace ftnat::test {
namespace {

constexpr GroupTimeMs kStepMs = 50;  // Each end retransmits about every 30 steps.

struct Transit {
  Side sender;
  packet::TcpSegment segment;
  std::string verdict;  // Empty before the NAT. A dropped segment travels on, to ask the receiver.

  [[nodiscard]] bool is_inside() const { return (sender == Side::kInside) == verdict.empty(); }
  [[nodiscard]] std::string describe() const {
    return fmt::format("side {} flags {:02x} sequence {} length {} acknowledgment {}: {}\n", to_index(sender),
                       segment.flags, segment.sequence, segment.payload_length, segment.acknowledgment,
                       verdict);
  }
};

class TcpNetwork {
 public:
  TcpNetwork(const TcpMiddlebox& nat, std::uint32_t seed) : nat_(nat), random_(seed) {}

  TcpNetworkResult run_connections() {
    for (int index = 0; index < 4 && result_.failure.empty(); ++index) run_connection();
    return result_;
  }

  bool run_closing_connection() {
    is_inside_ordered_ = true;
    run_connection();
    drain_network();
    return ends_[0].has_peer_fin() && ends_[1].has_peer_fin();
  }

 private:
  void collect_output() {
    for (const Side side : {Side::kInside, Side::kOutside}) {
      for (const packet::TcpSegment& segment : std::exchange(ends_[to_index(side)].output, {}))
        network_.push_back({side, segment, ""});
    }
  }

  void move_segment(std::size_t index) {
    Transit transit = network_[index];
    network_.erase(network_.begin() + index);
    if (transit.verdict.empty()) {
      transit.verdict = nat_.send_segment(transit.sender, transit.segment);
      history_.push_back(transit);
      return network_.push_back(transit);
    }
    TcpModel& receiver = ends_[to_index(get_opposite(transit.sender))];
    result_.accepted_count += receiver.accepts(transit.segment);
    if (transit.verdict == "pass") {
      receiver.receive(transit.segment);
      collect_output();
    } else if (receiver.accepts(transit.segment)) {
      result_.failure = transit.describe() + "was acceptable. The order at the NAT was:\n";
      for (const Transit& earlier : history_) result_.failure += earlier.describe();
    }
  }

  void run_step() {
    nat_.advance_time(kStepMs);
    TcpModel& end = ends_[random_() % 2];
    const std::uint32_t choice = random_() % 100;
    if (choice < 6 || (network_.empty() && choice < 50)) {
      end.retransmit();
    } else if (network_.empty() || (choice < 12 && network_.size() < 40)) {
      end.send_data();
    } else {
      const std::size_t index = random_() % network_.size();
      const bool is_syn = (network_[index].segment.flags & packet::kTcpSyn) != 0;
      if (choice >= 98) {
        network_.erase(network_.begin() + index);
      } else if (is_inside_ordered_ && network_[index].is_inside()) {
        move_segment(std::ranges::find_if(network_, &Transit::is_inside) - network_.begin());
      } else if (choice >= (is_syn ? 80 : 94)) {
        network_.push_back(Transit(network_[index]));
      } else if (!is_syn || random_() % 3 == 0) {  // Handshake segments are the most delayed.
        move_segment(index);
      }
    }
    collect_output();
  }

  void drain_network() {
    collect_output();
    for (; !network_.empty() && result_.failure.empty(); nat_.advance_time(kStepMs)) move_segment(0);
  }

  // An open connection must have the established timeout.
  void check_idle_connection() {
    for (int round = 0; round < 2; ++round) {
      drain_network();
      if (!ends_[0].is_open() || !ends_[1].is_open()) return;
      for (TcpModel& end : ends_) end.send_keepalive();
    }
    drain_network();
    nat_.advance_time(300'000);
    for (TcpModel& end : ends_) end.send_keepalive();
    drain_network();
    ++result_.idle_count;
  }

  // The segments of one connection are still in the network when the next one starts. Those with SYN are not:
  // with SYN cookies, they would revive the old connection at the endpoints too.
  void run_connection() {
    collect_output();
    std::erase_if(network_,
                  [](const Transit& transit) { return (transit.segment.flags & packet::kTcpSyn) != 0; });
    const std::size_t client = random_() % 2;
    ends_[client].connect();
    if (random_() % 6 == 0) {
      ends_[client ^ 1].connect();
    } else if (random_() % 3 != 0) {
      ends_[client ^ 1].discard();
    }
    const std::uint32_t step_count = random_() % 4 == 0 ? 1500 : random_() % 200;
    const std::uint32_t ending = random_() % 4;
    for (std::uint32_t step = 0; step < step_count && result_.failure.empty(); ++step) {
      if (ending == 0 && step + 60 > step_count) ends_[random_() % 2].send_fin();
      if (ending == 1 && step + 20 == step_count) ends_[random_() % 2].abort();
      run_step();
    }
    if (ending == 2) check_idle_connection();
  }

  const TcpMiddlebox& nat_;
  std::mt19937 random_;
  std::array<TcpModel, 2> ends_{TcpModel(random_), TcpModel(random_)};
  std::vector<Transit> network_;
  std::vector<Transit> history_;
  bool is_inside_ordered_ = false;
  TcpNetworkResult result_;
};

}  // namespace

TcpNetworkResult run_tcp_network(const TcpMiddlebox& nat, std::uint32_t seed) {
  return TcpNetwork(nat, seed).run_connections();
}

bool run_closing_connection(const TcpMiddlebox& nat, std::uint32_t seed) {
  return TcpNetwork(nat, seed).run_closing_connection();
}

}  // namespace ftnat::test
