#include "transfer/bulk_server.h"

#include "base/logging.h"

namespace ftnat::transfer {
namespace {

constexpr std::size_t kMaxNewChannelCount = 16;
constexpr MonotonicNs kAcceptIntervalNs = 10 * kMillisecondNs;

}  // namespace

BulkServer::BulkServer(group::PeerNetwork& network, SnapshotSource& source, NodeIndex self,
                       Handler handle_other_request, std::size_t extra_stream_count,
                       const TransferBudget& budget)
    : network_(network),
      handle_other_request_(std::move(handle_other_request)),
      senders_{{{source, (self + 1) % kGroupSize, extra_stream_count, budget},
                {source, (self + 2) % kGroupSize, extra_stream_count, budget}}} {
  if (const Counter* const counter = network.find_accept_step_counter()) accept_detector_.emplace(*counter);
}

std::string_view BulkServer::find_stall(MonotonicNs now_ns, MonotonicNs timeout_ns) {
  std::string_view stall;
  for (StallDetector& detector : stall_detectors_) {
    if (detector.measure_stall_ns(now_ns) > timeout_ns) stall = "the bulk thread is stalled";
  }
  for (SnapshotSender& sender : senders_) {
    for (StreamSender& stream : sender.get_streams()) {
      if (stream.measure_scan_stall_ns(now_ns) > timeout_ns) stall = "a bulk-stream thread is stalled";
    }
  }
  if (accept_detector_ && accept_detector_->measure_stall_ns(now_ns) > timeout_ns)
    stall = "the peer-accept thread is stalled";
  return stall;
}

MonotonicNs BulkServer::step(MonotonicNs now_ns) {
  step_count_.add();
  const bool has_accepted = accept_channel(0);
  for (auto& [channel, timeout] : new_channels_) {
    try {
      if (const std::optional<Bytes> request = channel->try_receive()) {
        dispatch_request(std::exchange(channel, nullptr), *request, now_ns);
      } else {
        timeout.check_progress(*channel, now_ns);
      }
    } catch (const std::runtime_error& error) {
      log_warning("a transfer to a peer failed: {}", error.what());
      channel.reset();
    }
  }
  std::erase_if(new_channels_, [](const NewChannel& entry) { return entry.channel == nullptr; });
  if (has_accepted) return now_ns;
  return now_ns + (new_channels_.empty() ? kAcceptIntervalNs : kTransferPollIntervalNs);
}

void BulkServer::wait_for_work(MonotonicNs timeout_ns) {
  accept_channel(convert_to_whole_ms(timeout_ns + 999'999));
}

bool BulkServer::accept_channel(std::uint32_t timeout_ms) {
  auto channel = network_.accept_bulk_channel(timeout_ms);
  if (channel == nullptr) return false;
  if (new_channels_.size() < kMaxNewChannelCount) new_channels_.push_back({std::move(channel)});
  return true;
}

SnapshotSender& BulkServer::get_sender(NodeIndex receiver) {
  auto* const sender = std::ranges::find(senders_, receiver, &SnapshotSender::get_receiver);
  if (sender == senders_.end()) throw recovery::SnapshotError("invalid snapshot request");
  return *sender;
}

void BulkServer::dispatch_request(std::unique_ptr<group::BulkChannel> channel, Bytes request,
                                  MonotonicNs now_ns) {
  if (request.size() == sizeof(StreamRequest) && request[0] == kStreamChannelTag) {
    const auto parsed = load_unaligned<StreamRequest>(request.data());
    return get_sender(parsed.receiver).queue_stream(std::move(channel), parsed);
  }
  if (!request.empty() && request[0] != kSnapshotChannelTag) {
    if (handle_other_request_) handle_other_request_(std::move(channel), request);
    return;
  }
  if (request.size() != sizeof(SnapshotRequest)) throw recovery::SnapshotError("invalid snapshot request");
  const auto parsed = load_unaligned<SnapshotRequest>(request.data());
  if (parsed.version != recovery::kSnapshotFormatVersion)
    throw recovery::SnapshotError("invalid snapshot request");
  get_sender(parsed.receiver).queue_request(std::move(channel), parsed, now_ns);
}

}  // namespace ftnat::transfer
