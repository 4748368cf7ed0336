#include "node/burst_processor.h"

#include "packet/rewrite.h"

namespace ftnat {
namespace {

constexpr std::size_t kStageDistance = 16;  // Packets between a prefetch and its use.

}  // namespace

BurstProcessor::BurstProcessor(Executor& executor, FragmentCache& fragments, OutputQueue& output)
    : executor_(executor),
      state_(executor.get_state()),
      output_(output),
      translator_(executor, fragments, output, generate_random_word()) {
  deferred_items_.reserve(kMaxBurstSize);
}

[[gnu::always_inline]] inline void BurstProcessor::parse_item(const Frame& frame, Item& item) const {
  item.parse_error = parse_packet(frame, item.packet);
  item.hash = state_.flow_index.compute_hash(item.packet.flow.key);
  state_.flow_index.prefetch_bucket(item.hash);
}

[[gnu::always_inline]] inline void BurstProcessor::locate_item(Item& item) const {
  item.slot = state_.flow_index.predict_slot(item.hash);
  state_.connections.prefetch_row(item.slot);
}

[[gnu::always_inline]] inline bool BurstProcessor::forward_item(Frame frame, const Item& item,
                                                                GroupTimeMs now) {
  const Packet& packet = item.packet;
  const Side side = frame.side;
  const auto [connection, batch] = state_.connections.load(item.slot);
  const bool is_plain = (item.parse_error == DropReason::kNone) & (packet.kind == PacketKind::kFlow) &
                        (packet.ttl > 1) & (packet.ip_length <= egress_mtus_[to_index(side)]) &
                        !deferred_flows_[item.hash % deferred_flows_.size()];
  if (!is_plain || !connection.has_key(packet.flow.key) || connection.has_flag(Connection::kHairpin) ||
      !connection.is_steady(packet.flow, now, timeouts_)) [[unlikely]] {
    return false;
  }
  frame.side = get_opposite(side);
  rewrite_local_endpoint(frame, packet, connection.get_local_endpoint(frame.side));
  executor_.count_traffic(connection.subscriber, side, packet.ip_length);
  output_.emit(frame, std::max(batch, policy_batch_));
  return true;
}

void BurstProcessor::process_burst(std::span<const Frame> frames, GroupTimeMs now, bool may_create) {
  const Policy& policy = state_.get_policy();
  timeouts_ = policy.get_timeouts();
  egress_mtus_ = {policy.get_settings().outside_mtu, policy.get_settings().inside_mtu};
  policy_batch_ = policy.get_batch();
  const std::size_t count = frames.size();
  const std::size_t distance = std::min(kStageDistance, count);
  // An index below 0 wraps around, and so is out of range too.
  for (std::size_t step = 0; step < count + 3 * distance; ++step) {
    if (step < count) prefetch_for_write(frames[step].data);
    if (const std::size_t index = step - distance; index < count) parse_item(frames[index], items_[index]);
    if (const std::size_t index = step - 2 * distance; index < count) locate_item(items_[index]);
    if (const std::size_t index = step - 3 * distance;
        index < count && !forward_item(frames[index], items_[index], now)) {
      defer_item(index, frames[index]);
    }
  }
  if (!deferred_items_.empty()) translate_deferred_items(frames, now, may_create);
}

void BurstProcessor::defer_item(std::uint32_t index, Frame frame) {
  const Item& item = items_[index];
  if (item.parse_error != DropReason::kNone) return output_.drop(frame, item.parse_error);
  const FlowKey& key = item.packet.flow.key;
  std::uint32_t subscriber = kNoIndex;
  if (key.side == Side::kInside) {
    subscriber = state_.numbering.find_index(key.local_address).value_or(kNoIndex);
  } else if (item.slot != kNoSlot) {
    subscriber = state_.connections.load(item.slot).row.subscriber;
  }
  deferred_flows_.set(item.hash % deferred_flows_.size());
  deferred_items_.push_back({index, TransactionPrefetch(state_, RecordType::kPacket, key, subscriber)});
}

void BurstProcessor::translate_deferred_items(std::span<const Frame> frames, GroupTimeMs now,
                                              bool may_create) {
  for (DeferredItem& deferred : deferred_items_) deferred.prefetch.prefetch_level_2(state_);
  executor_.get_stream().prefetch();
  for (const DeferredItem& deferred : deferred_items_) deferred.prefetch.prefetch_level_3(state_);
  for (const DeferredItem& deferred : deferred_items_) {
    translator_.translate(frames[deferred.index], items_[deferred.index].packet, now, may_create);
  }
  deferred_items_.clear();
  deferred_flows_.reset();
}

}  // namespace ftnat
