#include "datapath/diagnostics.h"

#include <fmt/format.h>

namespace ftnat::datapath {

Diagnostics::Diagnostics(std::uint32_t max_connections, std::size_t worker_count, std::uint64_t hash_key)
    : drops_(std::clamp(max_connections / 16, 1U << 10, 1U << 19), hash_key),
      fragment_ports_(hash_key),
      worker_count_(worker_count) {}

std::shared_ptr<PacketCapture> Diagnostics::start_capture(const CaptureFilter& filter) {
  auto capture = std::make_shared<PacketCapture>(filter, worker_count_);
  const std::lock_guard guard(mutex_);
  if (captures_.size() == kMaxCaptureCount)
    throw std::runtime_error(fmt::format("{} captures are running already", kMaxCaptureCount));
  captures_.push_back(capture);
  change_count_.add();
  return capture;
}

void Diagnostics::stop_capture(const std::shared_ptr<PacketCapture>& capture) {
  const std::lock_guard guard(mutex_);
  std::erase(captures_, capture);
  change_count_.add();
}

void Diagnostics::post_query(StateQuery query) {
  const std::lock_guard guard(mutex_);
  queries_.push_back(std::move(query));
  change_count_.add();
}

bool WorkerObserver::adopt_changes() {
  const std::unique_lock lock(diagnostics_.mutex_, std::try_to_lock);
  if (!lock) return false;
  change_count_ = diagnostics_.change_count_.get();
  captures_ = diagnostics_.captures_;
  queries_ = std::exchange(diagnostics_.queries_, {});
  return !queries_.empty();
}

void WorkerObserver::capture_frames(std::span<const Frame> frames, bool is_received) {
  const auto has_only_drops = [](const auto& capture) { return capture->get_filter().has_only_drops; };
  if (std::ranges::all_of(captures_, has_only_drops)) return;
  const MonotonicNs now_ns = clock_.get_monotonic_ns();
  for (const Frame& frame : frames) prefetch_for_read(frame.data);
  for (const Frame& frame : frames)
    copy_frame(frame,
               observe_frame(state_, policy_, frame, is_received, &diagnostics_.fragment_ports_, now_ns_),
               {now_ns});
}

void WorkerObserver::copy_frame(Frame frame, const ObservedFrame& observed, CapturedPacket packet) {
  packet.side = observed.side;
  packet.is_received = observed.is_received;
  packet.datagram_hash = observed.fragment.datagram_hash;
  for (const std::shared_ptr<PacketCapture>& capture : captures_) {
    const CaptureFilter& filter = capture->get_filter();
    if (filter.has_only_drops && packet.drop_reason == packet::DropReason::kNone) continue;
    packet.is_tentative = !filter.matches(observed);
    if (!packet.is_tentative || observed.fragment.lacks_ports)
      capture->add_packet(worker_index_, packet, frame);
  }
}

void WorkerObserver::examine_drop(Frame frame, bool is_received, packet::DropReason reason,
                                  std::uint16_t rule, std::uint32_t weight) {
  const ObservedFrame observed = observe_frame(
      state_, policy_, frame, is_received, is_capturing() ? &diagnostics_.fragment_ports_ : nullptr, now_ns_);
  const bool has_rule = policy_ != nullptr && rule < policy_->get_settings().firewall_rules.size();
  const std::uint32_t name_hash = has_rule ? hash_rule_name(policy_->get_settings().firewall_rules[rule]) : 0;
  if (is_capturing()) {
    copy_frame(frame, observed,
               {.time_ns = clock_.get_monotonic_ns(),
                .rule_name_hash = name_hash,
                .rule = rule,
                .drop_reason = reason});
  }
  if (weight == 0 || !observed.key) return;
  const packet::FlowKey& key = *observed.key;
  const auto add_drop = [&](nat::SubscriberId address) {
    diagnostics_.drops_.add_drop({address, weight, now_ns_, now_ns_, key.remote_address, name_hash,
                                  key.remote_port, rule, key.protocol, reason,
                                  (observed.side == Side::kOutside) == is_received, weight > 1});
  };
  if (observed.subscriber) add_drop(*observed.subscriber);
  if (observed.side == Side::kOutside && policy_ != nullptr && policy_->is_external(key.local_address))
    add_drop(nat::SubscriberId::from_address(key.local_address));
}

}  // namespace ftnat::datapath
