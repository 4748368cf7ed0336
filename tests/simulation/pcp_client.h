// Subscribers that request PCP mappings from any node, and check that a confirmed one stays.
#pragma once

#include "tests/packet/pcp_builder.h"
#include "tests/simulation/process.h"

namespace ftnat::simulation {

class PcpClient : public std::enable_shared_from_this<PcpClient> {
 public:
  explicit PcpClient(World& world) : world_(world) {}

  // Goes on until the client is destroyed.
  void start_requests() {
    world_.handle_pcp_response = [weak = weak_from_this()](Bytes frame) {
      if (const auto client = weak.lock()) client->check_response(frame);
    };
    send_request();
  }

  void handle_power_loss() {
    epoch_s_ = 0;
    power_loss_ns_ = world_.scheduler.get_time_ns();
    if (!world_.settings.waits_for_disk) grants_.clear();
  }
  [[nodiscard]] std::uint64_t get_checked_count() const { return checked_count_; }

 private:
  static constexpr std::uint32_t kLifetimeS = 120;
  static constexpr std::uint32_t kNotAuthorized = 2;

  struct Grant {
    test::PcpReply reply;
    MonotonicNs end_ns;
  };

  // Two nonces compete for each port. The ports change with time, so that faults meet new mappings too.
  void send_request() {
    Scheduler& scheduler = world_.scheduler;
    const auto second = static_cast<std::uint64_t>(scheduler.get_time_ns() / kSecondNs);
    const test::PcpSpec spec{
        .inside = {{static_cast<std::uint32_t>(kInsidePrefix.address.value + scheduler.draw_below(2) * 5)},
                   static_cast<std::uint16_t>(9000 +
                                              scheduler.draw_below(std::min<std::uint64_t>(second, 20) + 1))},
        .lifetime_s = kLifetimeS,
        .last_nonce_byte = static_cast<std::uint8_t>(scheduler.draw_below(2))};
    const std::size_t worker_index = scheduler.draw_below(kWorkerCount);
    if (const auto process = world_.machines[scheduler.draw_below(kGroupSize)].process)
      process->receive_frame(test::build_frame(test::make_pcp_request(spec)), worker_index);
    scheduler.schedule(scheduler.draw_scale(kMillisecondNs, 50 * kMillisecondNs), [weak = weak_from_this()] {
      if (const auto client = weak.lock()) client->send_request();
    });
  }

  void check_response(Bytes frame) {
    constexpr std::size_t kDestinationOffset = 30;
    const test::PcpReply reply = test::read_pcp_reply(frame);
    // Responses can overtake each other, but by less than the 2 s that a client tolerates.
    if (reply.epoch_s + 1 < epoch_s_) throw Violation("P2: PCP's epoch restarts without a recovery");
    epoch_s_ = std::max(epoch_s_, reply.epoch_s);
    const Endpoint inside{{test::read_be(frame, kDestinationOffset, 4)}, reply.inside_port};
    const MonotonicNs now_ns = world_.scheduler.get_time_ns();
    if (power_loss_ns_ && reply.epoch_s > (now_ns - *power_loss_ns_) / kSecondNs + 1)
      throw Violation("P2: PCP's epoch continues after a recovery");
    if (const auto grant = grants_.find(inside); grant != grants_.end() && now_ns < grant->second.end_ns) {
      ++checked_count_;
      const test::PcpReply& granted = grant->second.reply;
      const bool is_owner = reply.last_nonce_byte == granted.last_nonce_byte;
      if (reply.result == 0 ? !is_owner || reply.external != granted.external
                            : is_owner && reply.result == kNotAuthorized)
        throw Violation(fmt::format("P2: the confirmed PCP mapping of {} is lost", to_string(inside)));
    }
    if (reply.result == 0) grants_[inside] = {reply, now_ns + (kLifetimeS - 5) * kSecondNs};
  }

  World& world_;
  std::map<Endpoint, Grant> grants_;
  std::uint32_t epoch_s_ = 0;
  std::optional<MonotonicNs> power_loss_ns_;  // Of the last one.
  std::uint64_t checked_count_ = 0;
};

}  // namespace ftnat::simulation
