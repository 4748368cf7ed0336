#include "nat/translate/offline_translator.h"

#include "base/errors.h"
#include "nat/translate/frame_parser.h"
#include "nat/translate/ipv6_route.h"

namespace ftnat::nat {
namespace {

constexpr std::uint32_t kInputHandle = 0;

}  // namespace

OfflineTranslator::OfflineTranslator(StandaloneNat& nat, std::uint64_t seed, GroupTimeMs start_ms,
                                     std::size_t fragment_shard_count)
    : nat_(nat),
      now_(start_ms),
      fragments_(seed, 0, fragment_shard_count),
      translator_(nat.get_state(), fragments_, *this, seed) {}

// A block's quarantine starts when its last connection is removed, so a long gap is crossed in steps.
void OfflineTranslator::advance_time(GroupTimeMs duration_ms) {
  constexpr GroupTimeMs kMinStepMs = 1000;
  constexpr std::uint64_t kMaxStepCount = 256;
  const GroupTimeMs step_ms = std::max(kMinStepMs, duration_ms / kMaxStepCount);
  for (const GroupTimeMs end_ms = now_ + duration_ms; now_ < end_ms;) {
    now_ = std::min(end_ms, now_ + step_ms);
    nat_.advance_time(now_);
  }
}

TranslationResult OfflineTranslator::translate(Bytes bytes, Side side) {
  nat_.advance_time(now_);
  buffers_.clear();
  Frame frame = create_frame(bytes.size());
  frame.side = side;
  std::ranges::copy(bytes, frame.data);
  packet::Packet packet;
  if (const packet::DropReason reason = parse_frame(nat_.get_state().get_policy(), frame, packet);
      reason != packet::DropReason::kNone) {
    drop(frame, reason);
  } else {
    RouteRequest request{.flags = RouteRequest::kMayCreate};
    Ipv6Address host;
    Route route{.drop_reason = translator_.prepare_request(frame, packet, request, host)};
    if (route.drop_reason == packet::DropReason::kNone && packet.kind != packet::PacketKind::kLaterFragment)
      route = decide_any_route(nat_.get_executor(), fragments_.get_identifications(), request, host, now_);
    translator_.apply_route(frame, packet, route, now_);
    translator_.get_unsent_reports() = {};
  }
  FTNAT_ASSERT(std::ranges::all_of(buffers_, [](const auto& buffer) { return buffer == nullptr; }));
  return std::exchange(result_, {});
}

Frame OfflineTranslator::create_frame(std::uint16_t length) {
  buffers_.push_back(std::make_unique_for_overwrite<std::uint8_t[]>(kFrameHeadroomBytes + length));
  return {buffers_.back().get() + kFrameHeadroomBytes, static_cast<std::uint32_t>(buffers_.size() - 1),
          length};
}

void OfflineTranslator::emit(Frame frame) {
  result_.frames.push_back({{frame.data, frame.data + frame.length}, frame.side});
  discard(frame);
}

void OfflineTranslator::drop(Frame frame, packet::DropReason reason) {
  // A packet is dropped after the error about it has been emitted.
  if (frame.handle == kInputHandle && result_.frames.size() == 1) result_.frames[0].is_generated = true;
  count_drop(reason);
  discard(frame);
}

void OfflineTranslator::discard(Frame frame) {
  FTNAT_ASSERT(buffers_[frame.handle] != nullptr);
  buffers_[frame.handle].reset();
}

}  // namespace ftnat::nat
