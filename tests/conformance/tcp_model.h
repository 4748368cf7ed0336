// A model of one end of a TCP 5-tuple, after RFC 9293 and RFC 5961. It shares no code with the tracker.
//
// It listens whenever it has no connection. It answers a SYN with state or with a SYN cookie, each time with
// a new ISN and window scale, and it may send and accept data in a SYN (RFC 7413).
#pragma once

#include <map>
#include <random>
#include <vector>

#include "packet/flow.h"

namespace ftnat::test {

class TcpModel {
 public:
  enum class State : std::uint8_t { kListen, kSynSent, kSynReceived, kEstablished };

  explicit TcpModel(std::mt19937& random) : random_(&random) {}

  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] bool is_open() const {
    return state_ == State::kEstablished && !has_sent_fin_ && !has_peer_fin_;
  }
  [[nodiscard]] bool has_peer_fin() const { return has_peer_fin_; }
  // Whether `segment` would change this end's state or deliver data.
  [[nodiscard]] bool accepts(const packet::TcpSegment& segment) const;
  void receive(const packet::TcpSegment& segment);

  void connect();
  void send_data();
  void send_fin();
  void send_keepalive() { send(packet::kTcpAck, send_next_); }
  void retransmit();
  void abort();
  // Forgets the connection without a segment, as a reboot or the end of TIME-WAIT does.
  void discard();

  std::vector<packet::TcpSegment> output;

 private:
  [[nodiscard]] bool is_in_window(const packet::TcpSegment& segment) const;
  [[nodiscard]] bool acknowledges_own_syn(const packet::TcpSegment& segment) const;
  std::uint32_t draw() { return (*random_)(); }
  void choose_isn();
  void record_peer_syn(const packet::TcpSegment& syn, bool accepts_data);
  void send(std::uint8_t flags, std::uint32_t sequence, std::uint32_t length = 0);
  void send_reset(const packet::TcpSegment& cause);
  void receive_in_listen(const packet::TcpSegment& segment);
  void receive_in_syn_sent(const packet::TcpSegment& segment);
  void receive_data(const packet::TcpSegment& segment);

  struct Cookie {
    packet::TcpSegment syn;
    std::uint8_t window_scale;
  };

  std::mt19937* random_;
  State state_ = State::kListen;
  std::map<std::uint32_t, Cookie> cookies_;  // By ISN.
  std::uint32_t isn_ = 0;
  std::uint32_t send_unacknowledged_ = 0;
  std::uint32_t send_next_ = 0;
  std::uint32_t receive_next_ = 0;
  std::vector<packet::TcpSegment> early_segments_;
  std::uint8_t window_scale_ = 0;
  std::uint8_t peer_window_scale_ = 0;
  bool has_sent_fin_ = false;
  bool has_peer_fin_ = false;
};

}  // namespace ftnat::test
