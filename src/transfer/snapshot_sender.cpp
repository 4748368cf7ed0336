#include "transfer/snapshot_sender.h"

#include "base/logging.h"

namespace ftnat::transfer {
namespace {

// A new primary may still be replaying.
constexpr MonotonicNs kStartTimeoutNs = 5 * kSecondNs;
constexpr MonotonicNs kKeepaliveIntervalNs = 5 * kMillisecondNs;

}  // namespace

void SnapshotSender::queue_request(std::unique_ptr<group::BulkChannel> channel,
                                   const SnapshotRequest& request, MonotonicNs now_ns) {
  FTNAT_ASSERT(request.receiver == receiver_);
  const std::lock_guard guard(mutex_);
  new_transfer_ = Transfer{std::move(channel), request, now_ns + kStartTimeoutNs};
  wake();
}

void SnapshotSender::queue_stream(std::unique_ptr<group::BulkChannel> channel, const StreamRequest& request) {
  const std::lock_guard guard(mutex_);
  if (new_streams_.size() < streams_.size()) new_streams_.emplace_back(std::move(channel), request);
  wake();
}

// All streams together have the window and the rate of one, so they queue no more on the link.
void SnapshotSender::start_stream(NewStream stream) {
  if (!transfer_ || transfer_->start_checksum != stream.second.start_checksum ||
      transfer_->extra_stream_count == streams_.size()) {
    return;
  }
  const double share = 1 / static_cast<double>(streams_.size() + 1);
  stream.first->set_share(share);
  streams_[transfer_->extra_stream_count++].start_stream(std::move(stream.first), *transfer_->snapshot);
  transfer_->channel->set_share(1 - share * static_cast<double>(transfer_->extra_stream_count));
}

void SnapshotSender::end_transfer() {
  if (!transfer_) return;
  for (std::size_t index = 0; index < transfer_->extra_stream_count; ++index) streams_[index].end_scan();
  transfer_.reset();
  permit_.release();
}

MonotonicNs SnapshotSender::step(MonotonicNs now_ns) {
  step_count_.add();
  std::unique_lock lock(mutex_);
  std::optional<Transfer> new_transfer = std::exchange(new_transfer_, std::nullopt);
  std::vector<NewStream> new_streams = std::exchange(new_streams_, {});
  lock.unlock();
  if (new_transfer) {
    end_transfer();
    transfer_ = std::move(new_transfer);
  }
  for (NewStream& stream : new_streams) start_stream(std::move(stream));
  outcome_ = transfer_ ? advance_transfer(*transfer_, now_ns) : Outcome::kEnded;
  if (outcome_ == Outcome::kEnded) {
    end_transfer();
    return now_ns + kMaxStepIntervalNs;
  }
  return outcome_ == Outcome::kSentChunk ? now_ns : now_ns + kTransferPollIntervalNs;
}

void SnapshotSender::wait_for_work(MonotonicNs timeout_ns) {
  if (!transfer_ || outcome_ != Outcome::kAwaitsChannel) return Task::wait_for_work(timeout_ns);
  transfer_->channel->wait_until_ready(timeout_ns);
}

SnapshotSender::Outcome SnapshotSender::advance_transfer(Transfer& transfer, MonotonicNs now_ns) try {
  group::BulkChannel& channel = *transfer.channel;
  permit_.renew(0, now_ns);
  if (!channel.try_flush()) {
    transfer.timeout.check_progress(channel, now_ns);
    return Outcome::kAwaitsChannel;
  }
  if (const std::optional<Bytes> chunk = poll_chunk(transfer, now_ns)) {
    if (chunk->empty()) return Outcome::kEnded;
    const bool is_sent = channel.try_send(*chunk);
    FTNAT_ASSERT(is_sent);
    permit_.renew(chunk->size() * (1 + transfer.extra_stream_count), now_ns);
    return Outcome::kSentChunk;
  }
  if (now_ns >= transfer.next_keepalive_ns && channel.try_send({}))
    transfer.next_keepalive_ns = now_ns + kKeepaliveIntervalNs;
  return Outcome::kAwaitsSnapshot;
} catch (const std::runtime_error& error) {
  log_warning("a transfer to a peer failed: {}", error.what());
  return Outcome::kEnded;
}

// Only the fetch of a whole state needs one. An increment is short, and its receiver's log is filling.
bool SnapshotSender::poll_permit(Transfer& transfer, MonotonicNs now_ns) {
  const LogFollower& follower = source_.get_follower();
  if (transfer.request.needs_audit_cursor == 0 || transfer.request.base_batch != 0 ||
      follower.state.is_following() ||
      permit_.try_acquire(follower.dispatcher.get_committed_batch(), now_ns)) {
    return true;
  }
  transfer.start_deadline_ns = now_ns + kStartTimeoutNs;
  return false;
}

std::optional<Bytes> SnapshotSender::poll_chunk(Transfer& transfer, MonotonicNs now_ns) {
  if (!transfer.snapshot) {
    if (!poll_permit(transfer, now_ns)) return std::nullopt;
    const auto get_base = [&](const replica::StateIdentity& identity) {
      return identity.slot_layout_id == transfer.request.slot_layout_id ? transfer.request.base_batch : 0;
    };
    transfer.snapshot = source_.start_snapshot({receiver_, get_base, /*needs_primary=*/true});
  }
  if (transfer.start_checksum && transfer.request.needs_audit_cursor != 0) {
    // The snapshot's next chunk throws if the log has lost these batches meanwhile.
    if (const std::optional<Bytes> chunk = poll_cursor_chunk(transfer); !chunk || !chunk->empty())
      return chunk;
  }
  if (transfer.snapshot) {
    const std::optional<Bytes> chunk = transfer.snapshot->poll_chunk();
    if (chunk && !transfer.start_checksum)
      transfer.start_checksum = load_unaligned<recovery::ChunkHeader>(chunk->data()).checksum;
    return chunk;
  }
  if (now_ns >= transfer.start_deadline_ns) throw recovery::SnapshotError("this node is not the primary");
  return std::nullopt;
}

std::optional<Bytes> SnapshotSender::poll_cursor_chunk(Transfer& transfer) {
  if (!transfer.audit_cursor)
    transfer.audit_cursor = source_.try_encode_held_batches(transfer.snapshot->get_info().position.batch);
  if (!transfer.audit_cursor) return std::nullopt;
  Bytes payload = Bytes(*transfer.audit_cursor).subspan(transfer.sent_cursor_bytes);
  if (payload.empty()) return Bytes();
  payload =
      payload.first(std::min(payload.size(), source_.get_chunk_entry_count() * sizeof(nat::PackedEvent)));
  transfer.sent_cursor_bytes += payload.size();
  transfer.cursor_chunk.resize(sizeof(recovery::ChunkHeader));
  transfer.cursor_chunk.insert(transfer.cursor_chunk.end(), payload.begin(), payload.end());
  recovery::finish_chunk(recovery::ChunkKind::kAuditCursor, 0, transfer.cursor_chunk);
  return transfer.cursor_chunk;
}

}  // namespace ftnat::transfer
