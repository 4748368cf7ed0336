// The complete path of one packet around the state machine: hairpin, ICMP errors, fragments, TTL and MTU.
//
// The burst loop handles the common packet itself and passes all others here. A hairpin from A to B's
// external endpoint has two legs: the outbound one replaces its source with A's external endpoint, and the
// inbound one, judged like any packet from the outside, replaces its destination with B's inside endpoint.
#pragma once

#include "nat/translate/fragment_cache.h"
#include "nat/translate/icmp_rate_limiter.h"

namespace ftnat::nat {

class Executor;

// Takes the translator's results. Each frame that translate() or allocate() gave to the translator is
// passed to exactly one of emit(), drop(), wait_for_disk() and discard().
class FrameSink {
 public:
  virtual ~FrameSink() = default;

  // `frame` may leave by frame.side once required_batch is committed.
  virtual void emit(Frame frame, BatchIndex required_batch) = 0;
  virtual void drop(Frame frame, packet::DropReason reason) = 0;
  // `frame` is unchanged, and must be translated again once two disks have `batch`.
  virtual void wait_for_disk(Frame frame, Ipv4Address local_address, BatchIndex batch) = 0;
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
  Translator(Executor& executor, FragmentCache& fragments, FrameSink& sink, std::uint64_t seed);

  // `packet` is what parse_packet() made of `frame`. Without may_create no connection is opened.
  void translate(Frame frame, const packet::Packet& packet, GroupTimeMs now, bool may_create);

 private:
  [[nodiscard]] packet::DropReason check_ttl_and_mtu(const Frame& frame, const packet::Packet& packet,
                                                     Side egress) const;
  [[nodiscard]] std::uint16_t get_mtu(Side egress) const;
  [[nodiscard]] Side get_egress(const packet::FlowKey& key) const;
  // Whether the outbound `key` has no connection, and leads to the group, a node or the gateway.
  [[nodiscard]] bool is_opened_to_own_address(const packet::FlowKey& key, GroupTimeMs now) const;
  [[nodiscard]] Route refuse(packet::DropReason reason) const;

  // Runs one leg, or both for a hairpin, through `decide`: Decision(const FlowKey&).
  template <class Decide>
  Route find_route(packet::FlowKey key, Decide decide);
  Route route_flow(const Frame& frame, const packet::Packet& packet, GroupTimeMs now, bool may_create);
  Route route_icmp_error(const Frame& frame, const packet::Packet& packet, GroupTimeMs now);

  void translate_fragment(Frame frame, const packet::Packet& packet, const std::optional<Route>& first_route,
                          GroupTimeMs now);
  void forward_held_fragment(const FragmentCache::HeldFragment& held, const Route& route);
  // Consumes `frame`: drops it, or translates and emits it.
  void forward(Frame frame, const packet::Packet& packet, const Route& route);
  void emit_fragments(Frame frame, const packet::Packet& packet, BatchIndex required_batch);
  // Tells the sender why `route` drops its packet, if that reason has an ICMP error.
  void send_icmp_error(const Frame& frame, const packet::Packet& packet, const Route& route, GroupTimeMs now);

  Executor& executor_;
  FragmentCache& fragments_;
  FrameSink& sink_;
  IcmpRateLimiter icmp_limiter_;
};

}  // namespace ftnat::nat
