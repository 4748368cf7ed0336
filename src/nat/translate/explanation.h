// What the first packet of a connection would get. It builds that packet's headers, and runs the code of live
// traffic on them with an Executor that changes nothing.
#pragma once

#include "nat/translate/translator.h"

namespace ftnat::nat {

struct FirstPacket {
  packet::FlowKey key;
  std::uint16_t ip_length = 0;      // It has the Don't Fragment bit. 0: only headers.
  std::optional<Ipv6Address> host;  // Replaces the local address of an outbound key.
};

struct Explanation {
  Route route;
  std::vector<PlannedLeg> legs;  // Those that reached a subscriber's rows, in the order of the route.
};

// Any thread may construct it, so that no worker spends the time.
class Explainer : private FrameSink {
 public:
  // For a worker of the primary, within a burst of the WorkerGate. It assumes no overload.
  Explanation explain_packet(NatState& state, const FirstPacket& first_packet, GroupTimeMs now_ms);

 private:
  void emit(Frame /*frame*/) override {}
  void count_traffic(std::uint32_t /*subscriber*/, Side /*side*/, std::uint16_t /*ip_length*/) override {}
  void drop(Frame /*frame*/, packet::DropReason reason) override { drop_reason_ = reason; }
  void discard(Frame /*frame*/) override {}
  void count_drop(packet::DropReason /*reason*/) override {}
  std::optional<Frame> allocate() override { return std::nullopt; }

  log::Stream stream_{std::bit_ceil(log::kMaxRecordBytes)};  // Nothing reads it.
  FragmentCache fragments_{0, 0, 1};
  std::vector<std::uint8_t> bytes_;
  packet::DropReason drop_reason_ = packet::DropReason::kNone;
};

}  // namespace ftnat::nat
