// What happens to one packet before and after its Route is decided (route_request.h): the checks that need no
// connection, and then the rewrite, ICMP errors and fragments. The frame is unmodified in between.
//
// The burst loop handles the common packet itself and passes all others here.
#pragma once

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
  virtual void drop(Frame frame, packet::DropReason reason) = 0;
  // The packet lives on in the fragment cache or in its fragments.
  virtual void discard(Frame frame) = 0;
  // A packet that had been discarded is lost.
  virtual void count_drop(packet::DropReason reason) = 0;
  // A buffer with `length` set to its capacity, at least kMinFrameCapacity. Empty if none is free.
  virtual std::optional<Frame> allocate() = 0;

  static constexpr std::size_t kMinFrameCapacity = 256;
};

// One for each worker.
class Translator {
 public:
  Translator(const NatState& state, FragmentCache& fragments, FrameSink& sink, std::uint64_t seed);

  // `packet` is what parse_packet() made of `frame`. Returns why the policy refuses it. Otherwise it
  // completes `request`, except for a later fragment, which has no route of its own.
  packet::DropReason prepare_request(const Frame& frame, const packet::Packet& packet,
                                     RouteRequest& request) const;
  // Consumes `frame`. `route` is the released answer to the request, or has only prepare_request()'s reason.
  // now_ms times the fragment cache and the ICMP limits, so any clock serves that does not step back.
  void apply_route(Frame frame, const packet::Packet& packet, Route route, GroupTimeMs now_ms);

 private:
  [[nodiscard]] packet::DropReason check_ttl_and_mtu(const Frame& frame, const packet::Packet& packet,
                                                     Side egress) const;
  [[nodiscard]] std::uint16_t get_mtu(Side egress) const;
  [[nodiscard]] Side get_egress(const packet::FlowKey& key) const;
  void translate_fragment(Frame frame, const packet::Packet& packet, const std::optional<Route>& first_route,
                          GroupTimeMs now);
  void forward_held_fragment(const FragmentCache::HeldFragment& held, const Route& route);
  // Consumes `frame`: drops it, or translates and emits it.
  void forward(Frame frame, const packet::Packet& packet, const Route& route);
  // Consumes `frame`, unless it returns false because no buffer is free.
  bool emit_fragments(Frame frame, const packet::Packet& packet);
  // Tells the sender why `route` drops its packet, if that reason has an ICMP error.
  void send_icmp_error(const Frame& frame, const packet::Packet& packet, const Route& route, GroupTimeMs now);

  const NatState& state_;
  FragmentCache& fragments_;
  FrameSink& sink_;
  IcmpRateLimiter icmp_limiter_;
};

}  // namespace ftnat::nat
