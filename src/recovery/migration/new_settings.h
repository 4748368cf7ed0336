// The settings that no format before version 5 can store, and whose defaults change what passes.
//
// The first primary after a migration logs them from its file, before it forwards a packet. Each node's own
// migration could not take them, since the nodes' files may differ.
#pragma once

#include "nat/policy/policy.h"

namespace ftnat::recovery {

// `policy` with the pairing, the protocol quotas and max_tcp_mss of file_settings. The rules of file_settings
// that deny GRE or ESP precede its own, for every class: neither protocol passed before, so that blocks
// nothing new.
std::shared_ptr<nat::Policy> add_new_settings(const nat::Policy& policy,
                                              const nat::NatSettings& file_settings,
                                              const nat::NatLayout& layout);

}  // namespace ftnat::recovery
