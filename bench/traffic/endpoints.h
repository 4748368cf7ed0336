// One thread's subscribers and servers. They open, use and end connections as real hosts do: each step waits
// until the NAT has emitted the one before. They judge translations, and whether a connection still passes.
#pragma once

#include <queue>
#include <unordered_set>

#include "bench/traffic/slot_table.h"
#include "bench/traffic/subscriber_table.h"
#include "bench/traffic/transient_pool.h"

namespace ftnat::bench {

class Endpoints {
 public:
  Endpoints(Scenario& scenario, std::size_t thread_index, PacketChecker& checker, Random& random);

  // These three return a connection that the caller may adjust and then passes to open(). No other
  // live connection has its 5-tuple: see tuple_plan.h.
  // From a fresh source port. A server_port of 0 selects the usual one.
  Connection create_connection(std::uint32_t subscriber_index, ConnectionKind kind,
                               std::uint32_t server_index, std::uint16_t server_port = 0);
  // From the source port of `live`, toward another server endpoint.
  Connection create_reusing_connection(const Connection& live, std::uint32_t server_index,
                                       MonotonicNs time_ns);
  // Between the mappings of two live UDP connections. Empty if a hairpin already joins them.
  std::optional<Connection> create_hairpin(const Connection& live, const Connection& other_live);

  void open(const Connection& connection, MonotonicNs time_ns);
  // Sends the first packet of `connection`, which the NAT must deny.
  void send_denied(const Connection& connection, MonotonicNs time_ns);
  // Whether `slot` holds a connection that can send. Ends one whose NAT entry may have timed out.
  bool is_usable(Connection& slot, MonotonicNs time_ns) {
    if (slot.is_vacant()) return false;
    if (get_remaining_ms(slot, time_ns) > get_timeout_ms(slot) / 8) return true;
    end_timed_out(slot, time_ns);
    return false;
  }
  // Stages a packet of a connection, with nothing that ties it to the connection. The caller may change it.
  PacketRecord& stage_packet(const Connection& connection, std::uint8_t direction, std::uint16_t frame_bytes,
                             MonotonicNs time_ns);
  void send_data(Connection& slot, std::uint8_t direction, std::uint16_t frame_bytes, MonotonicNs time_ns);
  // Ends the connection in `slot` in its own way, and leaves the slot vacant.
  void close(Connection& slot, MonotonicNs time_ns);
  // Counts the connection in `slot` as broken, and leaves the slot vacant.
  void end_broken(Connection& slot, const char* reason);

  // Takes the checker's results, and sends the answers and retries that are due.
  void process_events(MonotonicNs now_ns);
  // Returns false if more are due than one call sends.
  bool send_keepalives(MonotonicNs now_ns);

  // 0 in a closed loop.
  void set_round_trip_ns(MonotonicNs round_trip_ns) { round_trip_ns_ = round_trip_ns; }
  void set_warming_up(bool is_warming_up) { is_warming_up_ = is_warming_up; }

  void set_port_sample_limit(std::size_t limit) { port_sample_limit_ = limit; }
  // The count of packets sent since the last call that are part of the base packet rate but are not data.
  std::uint64_t take_control_packet_count() { return std::exchange(control_packet_count_, 0); }
  // Connections that are opening or closing.
  [[nodiscard]] std::size_t get_transient_count() const { return transients_.get_count(); }
  [[nodiscard]] std::uint64_t get_live_count() const { return live_count_; }
  // The calls of open() so far. Any thread may call it.
  [[nodiscard]] std::uint64_t get_opened_count() const { return opened_count_.get(); }
  SlotTable& get_slots() { return slots_; }
  SubscriberTable& get_subscribers() { return subscribers_; }

 private:
  // A connection that waits for a timer has no step in flight, so nothing else ends it.
  struct Timer {
    MonotonicNs due_ns;
    Connection* connection;
    bool operator>(const Timer& other) const { return due_ns > other.due_ns; }
  };

  [[nodiscard]] std::int32_t get_timeout_ms(const Connection& connection) const {
    return timeouts_ms_[static_cast<std::size_t>(connection.kind)];
  }
  // Until the NAT may expire an entry of the connection.
  static std::int32_t get_remaining_ms(const Connection& connection, MonotonicNs time_ns) {
    const WrappingMs time_ms = to_wrapping_ms(time_ns);
    return std::min(subtract_times(connection.expiry_ms[0], time_ms),
                    subtract_times(connection.expiry_ms[connection.get_entry_count() - 1], time_ms));
  }

  Connection create_blank_connection(ConnectionKind kind);
  void send_step(Connection& connection, MonotonicNs time_ns);
  void add_retry(Connection& connection, MonotonicNs due_ns);
  static void prefetch_due_connections(const std::deque<Timer>& timers, MonotonicNs now_ns);
  void run_timers(MonotonicNs now_ns);
  void handle_delivery(const Delivery& delivery, MonotonicNs now_ns);
  bool check_translation(const Delivery& delivery, Connection* connection, MonotonicNs now_ns);
  void record_first_emission(Connection& connection, MonotonicNs now_ns);
  void advance_step(Connection& connection, const PacketRecord& record, MonotonicNs now_ns);
  void establish(Connection& connection, MonotonicNs now_ns);
  void handle_reset(const PacketRecord& record, MonotonicNs now_ns);
  void handle_loss(const PacketRecord& record, MonotonicNs now_ns);
  void abandon_opening(Connection& connection, MonotonicNs now_ns);
  void end_timed_out(Connection& slot, MonotonicNs time_ns);
  void report_broken(const Connection& connection, const char* reason);
  void release_bindings(Connection& connection);
  void end_life(Connection& connection);
  void vacate(Connection& slot);

  const Scenario& scenario_;
  PacketChecker& checker_;
  Random& random_;
  SubscriberTable subscribers_;
  SlotTable slots_;
  const RangeSampler ending_sampler_;
  // Shortened by the clock drift that the NAT allows.
  const std::array<std::int32_t, 5> timeouts_ms_;  // Indexed by ConnectionKind.
  const std::int32_t opening_timeout_ms_;          // Of TCP.
  const std::int32_t closing_timeout_ms_;
  const std::int32_t shortest_timeout_ms_;  // Of the kinds that can be established.

  TransientPool transients_;
  std::deque<Timer> answer_timers_;  // All one round trip long.
  // An overload has millions of retries, nearly all in the order of their times. The others are in a heap.
  std::deque<Timer> ordered_retry_timers_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> retry_timers_;
  MonotonicNs round_trip_ns_ = 0;
  bool is_warming_up_ = false;
  Epoch epoch_ = 0;
  MonotonicNs last_data_loss_ns_ = 0;
  std::uint32_t last_connection_id_ = 0;
  std::unordered_set<std::uint64_t> hairpin_keys_;  // Of those that are opening or established.
  std::uint64_t control_packet_count_ = 0;
  std::uint64_t live_count_ = 0;
  Counter opened_count_;

  std::uint32_t keepalive_slot_ = 0;
  MonotonicNs keepalive_sweep_start_ns_ = 0;
  std::size_t port_sample_limit_ = 0;
  std::uint64_t port_sample_candidate_count_ = 0;
};

}  // namespace ftnat::bench
