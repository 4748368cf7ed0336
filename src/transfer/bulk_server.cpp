#include "transfer/bulk_server.h"

#include "base/logging.h"

namespace ftnat::transfer {
namespace {

constexpr std::size_t kMaxNewChannelCount = 8;
constexpr MonotonicNs kAcceptIntervalNs = 10 * kMillisecondNs;

}  // namespace

BulkServer::BulkServer(group::PeerNetwork& network, SnapshotSource& source, NodeIndex self,
                       Handler handle_other_request)
    : network_(network),
      handle_other_request_(std::move(handle_other_request)),
      senders_{{{source, (self + 1) % kGroupSize}, {source, (self + 2) % kGroupSize}}} {}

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

void BulkServer::dispatch_request(std::unique_ptr<group::BulkChannel> channel, Bytes request,
                                  MonotonicNs now_ns) {
  if (!request.empty() && request[0] != kSnapshotChannelTag) {
    if (handle_other_request_) handle_other_request_(std::move(channel), request);
    return;
  }
  if (request.size() != sizeof(SnapshotRequest)) throw recovery::SnapshotError("invalid snapshot request");
  const auto parsed = load_unaligned<SnapshotRequest>(request.data());
  auto* const sender = std::ranges::find(senders_, parsed.receiver, &SnapshotSender::get_receiver);
  if (parsed.version != recovery::kSnapshotFormatVersion || sender == senders_.end())
    throw recovery::SnapshotError("invalid snapshot request");
  sender->queue_request(std::move(channel), parsed, now_ns);
}

}  // namespace ftnat::transfer
