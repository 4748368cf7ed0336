#include "datapath/burst_processor.h"

#include "packet/rewrite.h"

namespace ftnat::datapath {

BurstProcessor::BurstProcessor(nat::Executor& executor, nat::FragmentCache& fragments, OutputQueue& output,
                               std::uint64_t seed)
    : executor_(executor),
      state_(executor.get_state()),
      output_(output),
      translator_(executor, fragments, output, seed) {
  deferred_indexes_.reserve(kMaxBurstSize);
}

[[gnu::always_inline]] inline bool BurstProcessor::forward_item(Frame frame, const Item& item,
                                                                GroupTimeMs now) {
  const packet::Packet& packet = item.packet;
  const Side side = frame.side;
  const auto [connection, batch] = state_.connections.load(item.slot);
  const bool is_plain = (item.parse_error == packet::DropReason::kNone) &
                        (packet.kind == packet::PacketKind::kFlow) & (packet.ttl > 1) &
                        (packet.ip_length <= egress_mtus_[to_index(side)]) &
                        !deferred_flows_[item.hash % deferred_flows_.size()];
  if (!is_plain || !connection.has_key(packet.flow.key) || connection.has_flag(nat::Connection::kHairpin) ||
      !connection.is_steady(packet.flow, now, timeouts_)) [[unlikely]] {
    return false;
  }
  frame.side = get_opposite(side);
  packet::rewrite_local_endpoint(frame, packet, connection.get_local_endpoint(frame.side));
  executor_.count_traffic(connection.subscriber, side, packet.ip_length);
  output_.emit(frame, get_later_batch(batch, policy_batch_));
  return true;
}

void BurstProcessor::process_burst(std::span<const Frame> frames, GroupTimeMs now, bool may_create) {
  const nat::Policy& policy = state_.get_policy();
  timeouts_ = policy.get_timeouts();
  egress_mtus_ = {policy.get_settings().outside_mtu, policy.get_settings().inside_mtu};
  policy_batch_ = policy.get_batch();
  const auto items = std::span(items_).first(frames.size());
  const nat::FlowIndex& index = state_.flow_index;
  for (const Frame& frame : frames) prefetch_for_write(frame.data);
  for (std::size_t position = 0; position < frames.size(); ++position) {
    Item& item = items[position];
    item.parse_error = packet::parse_packet(frames[position], item.packet);
    item.hash = index.compute_hash(item.packet.flow.key);
    item.bucket = index.locate(item.hash);
  }
  for (const Item& item : items) prefetch_for_read(item.bucket);
  for (Item& item : items) item.slot = index.predict_slot(item.hash);
  for (const Item& item : items) prefetch_for_read(state_.connections.locate(item.slot));
  for (std::size_t position = 0; position < frames.size(); ++position) {
    if (!forward_item(frames[position], items[position], now)) defer_item(position, frames[position]);
  }
  if (!deferred_indexes_.empty()) translate_deferred_items(frames, now, may_create);
}

void BurstProcessor::defer_item(std::uint32_t index, Frame frame) {
  const Item& item = items_[index];
  if (item.parse_error != packet::DropReason::kNone) return output_.drop(frame, item.parse_error);
  const packet::FlowKey& key = item.packet.flow.key;
  std::uint32_t subscriber = nat::kNoIndex;
  if (key.side == Side::kInside) {
    subscriber = state_.numbering.find_index(key.local_address).value_or(nat::kNoIndex);
  } else if (item.slot != nat::kNoSlot) {
    subscriber = state_.connections.load(item.slot).row.subscriber;
  }
  deferred_flows_.set(item.hash % deferred_flows_.size());
  deferred_indexes_.push_back(index);
  prefetcher_.add_input(key, subscriber);
}

void BurstProcessor::translate_deferred_items(std::span<const Frame> frames, GroupTimeMs now,
                                              bool may_create) {
  executor_.get_stream().prefetch();
  prefetcher_.prefetch_inputs();
  for (const std::uint32_t index : deferred_indexes_)
    translator_.translate(frames[index], items_[index].packet, now, may_create);
  deferred_indexes_.clear();
  deferred_flows_.reset();
}

}  // namespace ftnat::datapath
