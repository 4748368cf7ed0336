// Judging a packet from its header fields alone, on the node that has it or on the primary.
//
// A hairpin from A to B's external endpoint has two legs: the outbound one replaces its source with A's
// external endpoint, and the inbound one, judged like any packet from the outside, replaces its destination
// with B's inside endpoint.
#pragma once

#include "nat/translate/executor.h"
#include "nat/translate/identification_table.h"
#include "nat/translate/route.h"

namespace ftnat::nat {

struct RouteRequest {
  static constexpr std::uint32_t kMayCreate = 1;    // Without it, no connection is opened.
  static constexpr std::uint32_t kIsIcmpError = 2;  // `input` and `label` are those of the quoted packet.
  static constexpr std::uint32_t kLeavesAsFragments = 4;  // Set only for an outbound packet.
  static constexpr std::uint32_t kIsHint = 8;  // See nat/state/connection.h. It replaces input.is_hint.
  // With kIsHint: the segment may have followed a RST, so it has all its effects
  // (datapath/segment_verifier.h).
  static constexpr std::uint32_t kMayUndoReset = 16;
  // A RST or FIN that its receiver may discard for a checksum. It is translated, but changes nothing.
  static constexpr std::uint32_t kIsReadOnly = 32;
  static constexpr std::uint32_t kHasHost = 64;  // See ipv6_route.h.
  static constexpr std::uint32_t kIsPcp = 128;   // See pcp_server.h.

  [[nodiscard]] bool has_flag(std::uint32_t flag) const { return (flags & flag) != 0; }
  [[nodiscard]] bool is_effective_reset() const {
    return (input.tcp.flags & packet::kTcpRst) != 0 && !has_flag(kIsReadOnly);
  }
  // For a request from a peer.
  [[nodiscard]] bool is_valid() const {
    return packet::has_valid_protocol(input.key) && to_index(input.key.side) <= 1 && input.key.reserved == 0;
  }

  packet::FlowInput input;
  packet::DatagramLabel label;
  std::uint32_t flags = 0;
};

// Whether the outbound `key` leads to the group, a node or a gateway. No connection is opened to those.
bool is_own_destination(const NatState& state, const packet::FlowKey& key);

enum class ConnectionStatus : std::uint8_t { kPresent, kMissing, kTerminated };
// For a hairpin, the greater status of its two connections. A termination after readable_batch is ignored.
ConnectionStatus find_connection_status(const NatState& state, const packet::FlowKey& key,
                                        BatchIndex readable_batch = kMaxBatchIndex);

// On the primary. After DropReason::kDiskWait, it can be repeated once the route's required_batch is durable.
Route decide_route(Executor& executor, IdentificationTable& identifications, const RouteRequest& request,
                   GroupTimeMs now_ms, std::uint32_t predicted_slot = kNoSlot);

// What a node can tell from its own rows, which may be up to one read lease old.
struct LocalVerdict {
  enum class Kind : std::uint8_t {
    kDecided,
    kRefusedUnlessStale,  // The refusal is final only if the rows are newer than the packet.
    kNeedsPrimary,
  };

  Kind kind = Kind::kNeedsPrimary;
  bool needs_hint = false;              // With kDecided.
  std::uint32_t subscriber = kNoIndex;  // If it is known.
  packet::DropReason drop_reason = packet::DropReason::kNone;
  Endpoint translated;  // With kDecided and no drop_reason.
  Ipv6Address host;     // See Route::host.

  // Fills a new `route`, for a packet that arrived on `side`.
  void fill_route(Side side, Route& route) const {
    route.drop_reason = drop_reason;
    if (kind != Kind::kDecided || drop_reason != packet::DropReason::kNone) return;
    // Not one assignment to a conditional expression, from which g++ 12.2 loses the inbound endpoint.
    if (side == Side::kInside) {
      route.outbound = {translated, subscriber};
    } else {
      route.inbound = {translated, subscriber};
      route.host = host;
    }
  }
};

// Whether any node may refuse `input` by its row, unless that is stale. Only TCP has such packets.
inline bool is_refused_by_row(const Connection& connection, const packet::FlowInput& input,
                              GroupTimeMs now_ms) {
  return connection.tcp.is_out_of_window(input.key.side, input.tcp) &&
         !TcpTracker::has_invalid_flags(input.tcp) && connection.is_live(now_ms);
}

// Changes nothing, and uses no row of a batch after readable_batch. now_ms is not before the group clock.
LocalVerdict judge_locally(const NatState& state, const RouteRequest& request, GroupTimeMs now_ms,
                           BatchIndex readable_batch, std::uint32_t predicted_slot = kNoSlot);

}  // namespace ftnat::nat
