#include "transfer/snapshot_download.h"

#include <utility>

namespace ftnat::transfer {

std::optional<Bytes> SnapshotDownload::poll_chunk(MonotonicNs now_ns) {
  lag_ns_ += now_ns - std::exchange(empty_poll_ns_, std::nullopt).value_or(now_ns);
  if (!channel_) channel_ = network_.open_bulk_channel(peer_);
  if (unsent_request_ && channel_->try_send(get_object_bytes(*unsent_request_))) unsent_request_.reset();
  if (!unsent_request_ && !is_request_flushed_) is_request_flushed_ = channel_->try_flush();
  if (is_request_flushed_) {
    while (const std::optional<Bytes> message = channel_->try_receive()) {
      lag_ns_ -= std::min(lag_ns_, std::max<MonotonicNs>(kMinMessageNs, message->size() * kByteNs));
      if (!message->empty()) return message;
    }
  }
  timeout_.check_progress(*channel_, now_ns);
  empty_poll_ns_ = now_ns;
  return std::nullopt;
}

}  // namespace ftnat::transfer
