// Converts the frames of IPv6-only subscribers, as their CLAT would (RFC 6877), so that the generator and the
// checker see only IPv4. A frame changes in place, and its transport header stays where it is.
//
// The conversion hides nothing from the checker: each header field is either compared here with what RFC 7915
// prescribes, or copied. A frame that fails here is left so that the checker finds it corrupt.
#pragma once

#include "base/frame.h"
#include "bench/traffic/ipv6_plan.h"

namespace ftnat::bench {

// For a frame to the NAT. Makes it IPv6 if an IPv6-only subscriber sends it and its IP header is valid.
void convert_sent_frame(const Ipv6Plan& plan, Frame& frame);
// For a frame from the NAT. Makes it the frame that a correct NAT would emit if every subscriber had IPv4.
void convert_emitted_frame(const Ipv6Plan& plan, Frame& frame);

}  // namespace ftnat::bench
