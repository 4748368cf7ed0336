// Replays one subscriber's records of format version 1. That needs no other subscriber's state: a logged
// record has passed every admission check, it names the block that it takes, and its decision hash verifies
// the result.
#pragma once

#include "recovery/migration/version1_policy.h"

namespace ftnat::recovery::version1 {

struct Subscriber {
  SubscriberRow row{};
  std::vector<ConnectionRow> connections;
  std::vector<std::pair<std::uint32_t, BlockRow>> blocks;  // With their indexes.
};

// A record took or returned a block.
struct BlockChange {
  std::uint32_t block;
  std::uint32_t address_sequence;
  BlockRow row;
};

// `records` are the subscriber's next ones, in any order. Appends to block_changes. Throws DataError.
void replay_subscriber(Subscriber& subscriber, std::span<const Record*> records, const Policy& policy,
                       std::vector<BlockChange>& block_changes);

}  // namespace ftnat::recovery::version1
