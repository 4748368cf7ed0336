// How the protocol numbers its epochs. Other layers learn the primary from MemberStatus, and a recovery from
// StateHost::start_primary() or log::BatchHeader.
#pragma once

#include "base/types.h"

namespace ftnat::group {

// A recovery skips this many epochs, since its nodes may have forgotten some that were used.
constexpr Epoch kRecoveryEpochGap = 1000;

// The only node that can be the primary of `epoch`. Two candidates therefore never compete for one epoch.
constexpr NodeIndex get_epoch_owner(Epoch epoch) { return epoch.get_value() % kGroupSize; }

// The first epoch above `epoch` that `node` owns.
constexpr Epoch get_next_owned_epoch(Epoch epoch, NodeIndex node) {
  return epoch + 1 + (node + kGroupSize - get_epoch_owner(epoch + 1)) % kGroupSize;
}

}  // namespace ftnat::group
