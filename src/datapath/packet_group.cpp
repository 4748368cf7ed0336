#include "datapath/packet_group.h"

#include "nat/records.h"
#include "nat/state/connection_words.h"
#include "packet/rewrite.h"

// Highway includes this file again for each instruction set.
#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_AVX3_DL)
#define HWY_BROKEN_EMU128 1  // So that the last target is HWY_SCALAR with every compiler.
#define HWY_COMPILE_ALL_ATTAINABLE
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "datapath/packet_group.cpp"
#include <hwy/foreach_target.h>

#include "datapath/steady_lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ftnat::datapath::HWY_NAMESPACE {

// Stands in for a frame that is too short to be common, and fills the last vector.
alignas(kCacheLineBytes) constexpr std::array<std::uint8_t, kCacheLineBytes> kAbsentFrame{};

inline std::uint64_t get_frame_mask(const PacketGroup& group) {
  return ~std::uint64_t{0} >> (64 - group.frames.size());
}

inline void find_ip_headers(PacketGroup& group) {
  const std::uint8_t* const absent_header = &kAbsentFrame[packet::kEthernetHeaderBytes];
  const std::span<const Frame> frames = group.frames;
  for (std::size_t position = 0; position < frames.size(); ++position) {
    const Frame& frame = frames[position];
    const std::size_t ip_offset = packet::find_common_ip_offset(frame);
    group.ip_headers[position] = ip_offset != 0 ? frame.data + ip_offset : absent_header;
    group.fields.room_and_side[position] = (frame.length | to_index(frame.side) << 16) - ip_offset;
  }
  for (std::size_t position = frames.size(); position % kLaneCount != 0; ++position) {
    group.ip_headers[position] = absent_header;
    group.slots[position] = nat::kNoSlot;
  }
}

[[gnu::noinline]] packet::FlowKey parse_key(const Frame& frame) {
  packet::Packet packet;
  packet::parse_packet(frame, packet);
  return packet.flow.key;
}

[[gnu::flatten]] void parse_frames(const GroupContext& context, PacketGroup& group) {
  const std::size_t frame_count = group.frames.size();
  find_ip_headers(group);
  std::uint64_t common_mask = 0;
  for (std::size_t first = 0; first < frame_count; first += kLaneCount)
    common_mask |= parse_lanes(group, first) << first;
  group.common_mask = common_mask;
  for (std::uint64_t mask = ~common_mask & get_frame_mask(group); mask != 0;) {
    const std::size_t position = take_position(mask);
    group.segments[position].key = parse_key(group.frames[position]);
  }
  const nat::FlowIndex& index = context.state.flow_index;
#pragma GCC unroll 2
  for (std::size_t position = 0; position < frame_count; ++position) {
    const std::uint64_t hash = index.compute_hash(group.segments[position].key);
    const void* const bucket = index.locate(hash);
    group.hashes[position] = hash;
    group.lines[position] = static_cast<const std::uint8_t*>(bucket);
  }
#pragma GCC unroll 4
  for (const std::uint8_t* bucket : std::span(group.lines).first(frame_count)) prefetch_for_read(bucket);
}

// About one key in a hundred has spilled from its home bucket. Those take one stage more.
[[gnu::flatten]] void find_slots(const GroupContext& context, PacketGroup& group) {
  const std::size_t frame_count = group.frames.size();
  std::uint64_t miss_mask = 0;
  for (std::size_t position = frame_count; position-- > 0;) {
    const std::uint32_t slot = nat::FlowIndex::predict_slot_in(group.lines[position], group.hashes[position]);
    group.slots[position] = slot;
    miss_mask = 2 * miss_mask + (slot == nat::kNoSlot ? 1 : 0);
  }
  const auto& connections = context.state.connections;
  const auto* const rows = static_cast<const std::uint8_t*>(connections.locate(0));
#pragma GCC unroll 4
  for (std::size_t position = 0; position < frame_count; ++position) {
    group.lines[position] = rows + group.slots[position] * connections.get_slot_bytes();
    prefetch_for_read(group.lines[position]);
  }
  for (std::size_t position = frame_count; position % kLaneCount != 0; ++position)
    group.lines[position] = rows;
  for (group.spill_mask = 0; miss_mask != 0;) {
    const std::size_t position = take_position(miss_mask);
    const void* const bucket = context.state.flow_index.locate_spill(group.hashes[position]);
    if (bucket == nullptr) continue;
    prefetch_for_read(bucket);
    group.spill_mask |= std::uint64_t{1} << position;
  }
}

[[gnu::flatten]] void find_spilled_slots(const GroupContext& context, PacketGroup& group) {
  for (std::uint64_t mask = group.spill_mask; mask != 0;) {
    const std::size_t position = take_position(mask);
    const std::uint32_t slot =
        context.state.flow_index.find(group.hashes[position], [](std::uint32_t /*slot*/) { return true; });
    group.slots[position] = slot;
    group.lines[position] = static_cast<const std::uint8_t*>(context.state.connections.locate(slot));
    prefetch_for_read(group.lines[position]);
  }
}

[[gnu::flatten]] void find_steady_packets(const GroupContext& context, PacketGroup& group) {
  std::uint64_t steady_mask = 0;
  std::uint64_t near_pool_mask = 0;
  std::uint64_t ipv4_mask = 0;
  for (std::size_t first = 0; first < group.frames.size(); first += kLaneCount) {
    const LaneVerdicts verdicts = judge_lanes(context, group, first);
    steady_mask |= verdicts.steady_mask << first;
    near_pool_mask |= verdicts.near_pool_mask << first;
    ipv4_mask |= verdicts.ipv4_mask << first;
  }
  steady_mask &= group.common_mask;
  for (std::uint64_t mask = near_pool_mask & steady_mask; mask != 0;) {
    const std::size_t position = take_position(mask);
    const bool is_hairpin = context.policy.is_external(group.segments[position].key.remote_address);
    steady_mask &= ~(std::uint64_t{is_hairpin} << position);
  }
  group.steady_mask = steady_mask & ipv4_mask;
  group.host_mask = steady_mask & ~ipv4_mask;
}

constexpr GroupStages create_stages(std::string_view instruction_set) {
  return {instruction_set, parse_frames, find_slots, find_spilled_slots, find_steady_packets};
}

}  // namespace ftnat::datapath::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ftnat::datapath {

// Not Highway's own dispatch: its library calibrates a timer at each start of a program.
std::span<const GroupStages> list_group_stages() {
  static constexpr std::array kStages = {N_AVX3::create_stages("AVX-512"), N_AVX2::create_stages("AVX2"),
                                         N_SSE4::create_stages("SSE4"), N_SCALAR::create_stages("none")};
  const bool has_sse4 = __builtin_cpu_supports("sse4.2");
  const bool has_avx2 = has_sse4 && __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi") &&
                        __builtin_cpu_supports("bmi2");
  const bool has_avx512 = has_avx2 && __builtin_cpu_supports("avx512vl") &&
                          __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512bw");
  return std::span(kStages).subspan(has_avx512 ? 0 : has_avx2 ? 1 : has_sse4 ? 2 : 3);
}

}  // namespace ftnat::datapath
#endif
