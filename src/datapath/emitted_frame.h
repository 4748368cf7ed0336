// What a translated frame still tells about its connection.
#pragma once

#include "base/frame.h"
#include "nat/state/state.h"

namespace ftnat::datapath {

// `frame` is translated. An ICMP error or a later fragment has no connection of its own.
bool is_connection_terminated(const nat::NatState& state, Frame frame, BatchIndex readable_batch);

}  // namespace ftnat::datapath
