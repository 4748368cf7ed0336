// The BurstProcessor's members for packets from and to IPv6 hosts.
#include "datapath/burst_processor.h"
#include "nat/translate/frame_parser.h"
#include "nat/translate/ipv6_route.h"

namespace ftnat::datapath {

[[gnu::noinline]] void BurstProcessor::judge_ipv6_frame(const Frame& frame) {
  Item item{};
  item.parse_error = nat::parse_ipv6_frame(*policy_, frame, item.packet);
  if (item.parse_error == packet::DropReason::kNone) {
    const Ipv6Address host = packet::get_ipv6_source(frame, item.packet);
    item.hash = compute_order_hash(state_, item.packet.flow.key, state_.bindings.compute_hash(host));
    item.slot = state_.find_connection(nat::resolve_host(state_, item.packet.flow.key, host)).slot;
  }
  judge_item(frame, item);
}

void BurstProcessor::resolve_host(HeldFrame& held) const {
  if (held.request.has_flag(nat::RouteRequest::kHasHost))
    held.request.input.key = nat::resolve_host(state_, held.request.input.key, held.host);
}

}  // namespace ftnat::datapath
