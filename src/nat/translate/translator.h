// What happens to one packet before and after its Route is decided (route_request.h): the checks that need no
// connection, and then the rewrite, ICMP errors, RSTs and fragments. The frame is unmodified in between.
//
// The burst loop handles the common packet itself and passes all others here.
#pragma once

#include <deque>

#include "nat/translate/fragment_cache.h"
#include "nat/translate/icmp_rate_limiter.h"
#include "nat/translate/route_request.h"
#include "packet/nat64.h"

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
  // The packet lives on in the fragment cache or in its fragments, or it has been answered.
  virtual void discard(Frame frame) = 0;
  // A packet that had been discarded is lost, or an error cannot be sent.
  virtual void count_drop(packet::DropReason reason) = 0;
  // A buffer with `length` set to its capacity, at least kMinFrameCapacity. Empty if none is free.
  virtual std::optional<Frame> allocate() = 0;
  // The same, for a frame that replaces the received one with received_handle, in the order of its flow.
  virtual std::optional<Frame> allocate_copy(std::uint32_t /*received_handle*/) { return allocate(); }
  // The same, for an ICMP error or a RST in reply to the frame with received_handle. Those cannot wait, so
  // they may have buffers that the other two functions leave.
  virtual std::optional<Frame> allocate_error(std::uint32_t /*received_handle*/) { return allocate(); }
  // For a sink that limits the age of frames: a packet that waits for a buffer keeps its time of arrival.
  [[nodiscard]] virtual MonotonicNs get_arrival_ns() const { return 0; }
  virtual void record_arrival(MonotonicNs /*arrival_ns*/) {}

  static constexpr std::size_t kMinFrameCapacity = 256;
};

// Whether `packet` is a RST or FIN that must not end its connection. A first fragment cannot be verified.
// Data with a FIN may need fragments, but no stack fragments a RST.
bool is_unreliable_ending(const Frame& frame, const packet::Packet& packet);

packet::Nat64Parameters get_nat64_parameters(const NatSettings& settings);

// What the MSS option of a SYN from or to an IPv6 host is lowered to.
inline std::uint16_t get_max_ipv6_tcp_mss(const NatSettings& settings) {
  const std::uint16_t mss = get_max_tcp_mss(settings);
  const std::uint16_t fitting_mss = settings.inside_mtu - packet::kIpv6HeaderBytes - packet::kTcpHeaderBytes;
  return mss == kUnlimitedTcpMss ? mss : std::min(mss, fitting_mss);
}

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

  // Which of the group's Translators this is. Each has its own IPv4 identifications for IPv6 packets.
  struct Partition {
    std::uint32_t index;
    std::uint32_t count;
  };

  Translator(const NatState& state, FragmentCache& fragments, FrameSink& sink, std::uint64_t seed,
             Partition partition = {0, 1});

  // `packet` is what parse_frame() made of `frame`. Returns why the policy refuses it. Otherwise it
  // completes `request`, except for a later fragment, which has no route of its own. With
  // RouteRequest::kHasHost it sets `host`, and the key is from resolve_host().
  packet::DropReason prepare_request(const Frame& frame, const packet::Packet& packet, RouteRequest& request,
                                     Ipv6Address& host) const;
  // Consumes `frame`. `route` is the released answer to the request, or has only prepare_request()'s reason.
  // now_ms times the fragment cache and the ICMP limits, so any clock serves that does not step back.
  void apply_route(Frame frame, const packet::Packet& packet, Route route, GroupTimeMs now_ms);
  // Emits the cached fragments that `report` has the route for. Ignores an invalid one.
  void apply_report(NodeIndex peer, const FragmentReport& report, GroupTimeMs now_ms);
  [[nodiscard]] UnsentReports& get_unsent_reports() { return unsent_reports_; }
  [[nodiscard]] packet::IdentificationGenerator& get_ipv4_identifications() { return ipv4_identifications_; }

  // Whether packets wait for FrameSink::allocate(): fragments from the cache, or packets to be fragmented.
  [[nodiscard]] bool has_copies() const { return !copies_.empty(); }
  // They are finished in the order in which they were added.
  [[nodiscard]] std::uint64_t get_added_copy_count() const { return added_copy_count_; }
  [[nodiscard]] std::uint64_t get_finished_copy_count() const { return added_copy_count_ - copies_.size(); }
  // Emits as many of them as there are buffers for.
  void emit_copies(GroupTimeMs now_ms);

 private:
  // Describes a translated packet.
  struct Output {
    std::uint16_t mtu = 0;
    std::uint16_t counted_length = 0;  // Its length as an IPv4 packet.
  };
  struct Copy {
    FragmentCache::HeldFragment translated;
    Output output;
    Route route;
    GroupTimeMs deadline_ms;
    MonotonicNs arrival_ns;
    std::size_t emitted_bytes = 0;  // Of the IP payload.
  };

  packet::DropReason prepare_ipv6_request(const Frame& frame, const packet::Packet& packet,
                                          RouteRequest& request, Ipv6Address& host) const;
  // The common part for both families. `request` has its input.
  packet::DropReason prepare_outbound_request(const Frame& frame, const packet::Packet& packet,
                                              RouteRequest& request) const;
  // Consumes `frame`. A refused request counts as a drop.
  void answer_pcp_request(Frame frame, const packet::Packet& packet, const Route& route);
  // Why the untranslated packet cannot take `route`.
  [[nodiscard]] packet::DropReason check_egress(const Frame& frame, const packet::Packet& packet,
                                                const Route& route) const;
  [[nodiscard]] packet::DropReason check_ipv6_egress(const Frame& frame, const packet::Packet& packet) const;
  void convert_to_ipv4(Frame& frame, packet::Packet& packet, const Route& route);
  [[nodiscard]] packet::DropReason check_ttl_and_mtu(const Frame& frame, const packet::Packet& packet,
                                                     Side egress) const;
  [[nodiscard]] std::uint16_t get_mtu(Side egress) const;
  [[nodiscard]] Side get_egress(const packet::FlowKey& key) const;
  void translate_fragment(Frame frame, const packet::Packet& packet, const std::optional<Route>& first_route,
                          GroupTimeMs now);
  // Turns a cached route into a refusal if its connection has been ended since.
  void check_cached_route(FragmentCache::Result& result) const;
  void apply_cache_result(FragmentCache::Result& result, GroupTimeMs now_ms);
  // Translates `frame` in place and updates all three, or returns why it is dropped.
  [[nodiscard]] packet::DropReason translate_frame(Frame& frame, packet::Packet& packet, const Route& route,
                                                   Output& output);
  // Its part for an IPv4 packet.
  void rewrite_frame(Frame frame, const packet::Packet& packet, const Route& route,
                     std::uint16_t max_mss) const;
  // Consumes `frame`: drops it, or translates and emits it.
  void forward_frame(Frame frame, packet::Packet packet, const Route& route, GroupTimeMs now_ms);
  void add_copy(FragmentCache::HeldFragment translated, Output output, const Route& route,
                GroupTimeMs now_ms);
  // Returns false if it must be called again, because no buffer is free.
  bool emit_copy(Copy& copy);
  void count_traffic(Output output, const Route& route);
  // Tells the sender why `route` drops its packet, if that reason has a RST or an ICMP error.
  void notify_sender(const Frame& frame, const packet::Packet& packet, const Route& route, GroupTimeMs now);
  void send_icmp_error(const Frame& frame, const packet::Packet& packet, const Route& route, GroupTimeMs now);

  const NatState& state_;
  FragmentCache& fragments_;
  FrameSink& sink_;
  IcmpRateLimiter icmp_limiter_;
  packet::IdentificationGenerator ipv4_identifications_;
  UnsentReports unsent_reports_;
  GroupTimeMs last_copy_ms_ = 0;  // When one last left. None times out while they keep leaving.
  std::deque<Copy> copies_;
  std::uint64_t added_copy_count_ = 0;
};

}  // namespace ftnat::nat
