// A PathMonitor toward one router, with unicast ARP probes (RFC 5227). It runs only while other probes fail,
// to show whether the path to that router is the cause.
//
// A reply is small and has no sequence number. So it shows neither a constant delay nor an MTU limit toward
// this node.
//
// A router may limit all ARP frames together, and the group's claims must pass. So the probes pause once many
// are unanswered, which counts as an impairment, until late replies arrive or 5 s have passed.
#pragma once

#include "attach/segment/padded_frame_sender.h"
#include "port/path_monitor.h"

namespace ftnat::attach {

class ArpPathProber {
 public:
  struct Router {
    Ipv4Address address;
    port::MacAddress mac;
    std::uint64_t reply_count;  // Of its ARP replies to this node.
  };

  // `sender` is a PaddedFrameSender.
  void send_due_probe(auto& sender, const Router& router, std::uint16_t mtu, MonotonicNs now_ns) {
    if (is_paused_) {
      const std::uint64_t new_reply_count =
          router.reply_count - std::exchange(reply_count_, router.reply_count);
      unanswered_count_ -= std::min(unanswered_count_, new_reply_count);
      if (now_ns < pause_end_ns_ && unanswered_count_ > kMaxUnansweredCount / 2) return;
      is_paused_ = false;
      unanswered_count_ = 0;
    }
    const std::optional<std::uint64_t> sequence = monitor_.start_probe(now_ns);
    if (!sequence) return;
    // The new replies answer the latest probes.
    const std::uint64_t new_reply_count =
        std::min(router.reply_count - std::exchange(reply_count_, router.reply_count), *sequence - 1);
    for (std::uint64_t age = new_reply_count; age != 0; --age) monitor_.handle_answer(*sequence - age, 0);
    update_pause(*sequence, new_reply_count, now_ns);
    const port::EthernetHeader header = sender.create_header(router.mac);
    sender.send_frame(build_arp_frame(header, {true, header.source, {}, {}, router.address}),
                      port::PathMonitor::is_full_size(*sequence) ? mtu : 0);
  }
  void reset_monitor() { *this = ArpPathProber(); }
  [[nodiscard]] const port::PathMonitor& get_monitor() const { return monitor_; }
  [[nodiscard]] bool is_impaired() const {
    return monitor_.get_impairment() != port::Impairment::kNone || (has_reply_ && has_recent_pause_);
  }
  [[nodiscard]] bool is_working() const { return monitor_.is_working() && !is_impaired(); }

 private:
  static constexpr std::uint64_t kMaxUnansweredCount = 25;
  static constexpr std::uint64_t kToleratedLossPeriod = 20;  // One probe in this many does not count.
  static constexpr std::uint64_t kPauseLifetime = 128;       // In probes.
  static constexpr MonotonicNs kPauseNs = 5 * kSecondNs;

  void update_pause(std::uint64_t sequence, std::uint64_t new_reply_count, MonotonicNs now_ns) {
    has_reply_ |= new_reply_count != 0;
    unanswered_count_ += sequence % kToleratedLossPeriod != 0;
    unanswered_count_ -= std::min(unanswered_count_, new_reply_count);
    has_recent_pause_ &= sequence - pause_sequence_ < kPauseLifetime;
    if (unanswered_count_ < kMaxUnansweredCount) return;
    is_paused_ = has_recent_pause_ = true;
    pause_sequence_ = sequence;
    pause_end_ns_ = now_ns + kPauseNs;
  }

  port::PathMonitor monitor_;
  std::uint64_t reply_count_ = 0;
  std::uint64_t unanswered_count_ = 0;
  std::uint64_t pause_sequence_ = 0;
  MonotonicNs pause_end_ns_ = 0;
  bool is_paused_ = false;
  bool has_recent_pause_ = false;
  bool has_reply_ = false;
};

}  // namespace ftnat::attach
