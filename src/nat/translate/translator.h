// What happens to one packet before and after its Route is decided (route_request.h): the checks that need no
// connection, and then the rewrite, ICMP errors, RSTs and fragments. The frame is unmodified in between.
//
// The burst loop handles the common packet itself and passes all others here.
#pragma once

#include <deque>

#include "nat/translate/fragment_cache.h"
#include "nat/translate/icmp_rate_limiter.h"
#include "nat/translate/route_request.h"

namespace ftnat::nat {

// Takes the translator's results. Each frame that apply_route() or allocate() gave to the translator is
// passed to exactly one of emit(), drop() and discard().
class FrameSink {
 public:
  virtual ~FrameSink() = default;

  // `frame` may leave by frame.side.
  virtual void emit(Frame frame) = 0;
  // The packet that the last emit() completed counts for `subscriber`. It arrived on `side`.
  virtual void count_traffic(std::uint32_t subscriber, Side side, std::uint16_t ip_length) = 0;
  // `frame` is as it arrived.
  virtual void drop(Frame frame, packet::DropReason reason) = 0;
  virtual void drop_by_rule(Frame frame, packet::DropReason reason, std::uint16_t /*rule*/) {
    drop(frame, reason);
  }
  // The packet lives on in the fragment cache or in its fragments.
  virtual void discard(Frame frame) = 0;
  // A packet that had been discarded is lost.
  virtual void count_drop(packet::DropReason reason) = 0;
  // A buffer with `length` set to its capacity, at least kMinFrameCapacity. Empty if none is free.
  virtual std::optional<Frame> allocate() = 0;
  // The same, for a frame that replaces the received one with received_handle, in the order of its flow.
  virtual std::optional<Frame> allocate_copy(std::uint32_t /*received_handle*/) { return allocate(); }
  // For a sink that limits the age of frames: a packet that waits for a buffer keeps its time of arrival.
  [[nodiscard]] virtual MonotonicNs get_arrival_ns() const { return 0; }
  virtual void record_arrival(MonotonicNs /*arrival_ns*/) {}

  static constexpr std::size_t kMinFrameCapacity = 256;
};

// Whether `packet` is a RST or FIN that must not end its connection. A first fragment cannot be verified.
// Data with a FIN may need fragments, but no stack fragments a RST.
bool is_unreliable_ending(const Frame& frame, const packet::Packet& packet);

// One for each worker.
class Translator {
 public:
  // Packets that leave in allocated buffers wait for them within these limits.
  static constexpr std::size_t kMaxCopyCount = 4096;
  static constexpr GroupTimeMs kCopyTimeoutMs = 100;

  // What the FragmentCache's results had for the peers. The caller clears them.
  struct UnsentReports {
    std::vector<packet::FlowKey> incomplete_keys;
    std::vector<FragmentReport> reports;
    std::vector<std::pair<NodeIndex, FragmentReport>> idle_reports;
  };

  Translator(const NatState& state, FragmentCache& fragments, FrameSink& sink, std::uint64_t seed);

  // `packet` is what parse_packet() made of `frame`. Returns why the policy refuses it. Otherwise it
  // completes `request`, except for a later fragment, which has no route of its own.
  packet::DropReason prepare_request(const Frame& frame, const packet::Packet& packet,
                                     RouteRequest& request) const;
  // Consumes `frame`. `route` is the released answer to the request, or has only prepare_request()'s reason.
  // now_ms times the fragment cache and the ICMP limits, so any clock serves that does not step back.
  void apply_route(Frame frame, const packet::Packet& packet, Route route, GroupTimeMs now_ms);
  // Emits the cached fragments that `report` has the route for. Ignores an invalid one.
  void apply_report(NodeIndex peer, const FragmentReport& report, GroupTimeMs now_ms);
  [[nodiscard]] UnsentReports& get_unsent_reports() { return unsent_reports_; }

  // Whether packets wait for FrameSink::allocate(): fragments from the cache, or packets to be fragmented.
  [[nodiscard]] bool has_copies() const { return !copies_.empty(); }
  // They are finished in the order in which they were added.
  [[nodiscard]] std::uint64_t get_added_copy_count() const { return added_copy_count_; }
  [[nodiscard]] std::uint64_t get_finished_copy_count() const { return added_copy_count_ - copies_.size(); }
  // Emits as many of them as there are buffers for.
  void emit_copies(GroupTimeMs now_ms);

 private:
  struct Copy {
    FragmentCache::HeldFragment translated;
    Route route;
    GroupTimeMs deadline_ms;
    MonotonicNs arrival_ns;
    std::size_t emitted_bytes = 0;  // Of the IP payload.
  };

  [[nodiscard]] packet::DropReason check_ttl_and_mtu(const Frame& frame, const packet::Packet& packet,
                                                     Side egress) const;
  [[nodiscard]] std::uint16_t get_mtu(Side egress) const;
  [[nodiscard]] Side get_egress(const packet::FlowKey& key) const;
  void translate_fragment(Frame frame, const packet::Packet& packet, const std::optional<Route>& first_route,
                          GroupTimeMs now);
  // Turns a cached route into a refusal if its connection has been ended since.
  void check_cached_route(FragmentCache::Result& result) const;
  void apply_cache_result(FragmentCache::Result& result, GroupTimeMs now_ms);
  // Translates `frame` in place, or returns why it is dropped.
  [[nodiscard]] packet::DropReason rewrite_frame(Frame frame, const packet::Packet& packet,
                                                 const Route& route) const;
  // Consumes `frame`: drops it, or translates and emits it.
  void forward_frame(Frame frame, const packet::Packet& packet, const Route& route, GroupTimeMs now_ms);
  void add_copy(FragmentCache::HeldFragment translated, const Route& route, GroupTimeMs now_ms);
  // Returns false if it must be called again, because no buffer is free.
  bool emit_copy(Copy& copy);
  void count_traffic(const packet::Packet& packet, const Route& route);
  // Tells the sender why `route` drops its packet, if that reason has a RST or an ICMP error.
  void notify_sender(const Frame& frame, const packet::Packet& packet, const Route& route, GroupTimeMs now);
  void send_icmp_error(const Frame& frame, const packet::Packet& packet, const Route& route, GroupTimeMs now);

  const NatState& state_;
  FragmentCache& fragments_;
  FrameSink& sink_;
  IcmpRateLimiter icmp_limiter_;
  UnsentReports unsent_reports_;
  GroupTimeMs last_copy_ms_ = 0;  // When one last left. None times out while they keep leaving.
  std::deque<Copy> copies_;
  std::uint64_t added_copy_count_ = 0;
};

}  // namespace ftnat::nat
