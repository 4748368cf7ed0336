#include "recovery/state_requirements.h"

#include "nat/state/slot_allocator.h"
#include "recovery/snapshot_format.h"

namespace ftnat::recovery {

StateRequirements read_state_requirements(Bytes chunk) {
  if (chunk.size() < sizeof(ChunkHeader) ||
      load_unaligned<ChunkHeader>(chunk.data()).kind != ChunkKind::kStart)
    return {};
  const std::optional<SnapshotInfo> info = parse_snapshot_info(chunk);
  if (!info) return {};
  const Bytes policy_bytes = get_policy_bytes(parse_chunk(chunk).value());
  const std::optional<nat::PolicyData> policy = nat::decode_policy_without_rules(policy_bytes);
  std::uint32_t low = policy ? std::max(policy->settings.max_connections, 1U) : 1;
  for (std::uint32_t high = nat::kMaxConnectionCount; low < high;) {
    const std::uint32_t middle = low + (high - low) / 2;
    if (nat::get_max_slot_count(middle) < info->connection_end_slot) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return {low, policy ? policy->format_level : nat::decode_format_level(policy_bytes), true};
}

}  // namespace ftnat::recovery
