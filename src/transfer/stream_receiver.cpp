#include "transfer/stream_receiver.h"

#include <utility>

namespace ftnat::transfer {

void StreamReceiver::start_stream(NodeIndex self, NodeIndex peer, std::shared_ptr<ConcurrentLoader> loader) {
  const StreamRequest request{.receiver = self, .start_checksum = loader->get_start_checksum()};
  loader->add_stream();
  const std::lock_guard guard(mutex_);
  new_stream_ = Stream{peer, std::move(loader), request};
  wake();
}

MonotonicNs StreamReceiver::step(MonotonicNs now_ns) {
  std::unique_lock lock(mutex_);
  std::optional<Stream> new_stream = std::exchange(new_stream_, std::nullopt);
  lock.unlock();
  if (new_stream) stream_ = std::move(new_stream);
  try {
    if (stream_ && !stream_->loader->is_closed())
      return advance_stream(*stream_, now_ns) ? now_ns : now_ns + kTransferPollIntervalNs;
  } catch (const recovery::SnapshotError&) {
    stream_->loader->remove_stream(std::current_exception());
  } catch (const std::runtime_error&) {
    stream_->loader->remove_stream();  // That is also how a stream ends, or is refused.
  }
  stream_.reset();
  return MonotonicNs{INT64_MAX};
}

bool StreamReceiver::advance_stream(Stream& stream, MonotonicNs now_ns) {
  if (!stream.channel) {
    stream.channel = network_.open_bulk_channel(stream.peer);
    stream.channel->set_background();
  }
  if (stream.unsent_request) {
    if (!stream.channel->try_send(get_object_bytes(*stream.unsent_request))) return false;
    stream.unsent_request.reset();
  }
  if (!stream.is_request_flushed) stream.is_request_flushed = stream.channel->try_flush();
  if (!stream.is_request_flushed) return false;
  stream.awaits_disk = stream.loader->should_wait_for_disk(/*is_extra_stream=*/true, now_ns);
  if (stream.awaits_disk) return false;
  const std::optional<Bytes> chunk = stream.channel->try_receive();
  const std::uint64_t progress_count = stream.channel->get_progress_count();
  stream.loader->add_stream_bytes(progress_count - std::exchange(stream.progress_count, progress_count));
  if (chunk) stream.loader->load_rows(*chunk, now_ns, /*has_yields=*/true);
  return chunk.has_value();
}

void StreamReceiver::wait_for_work(MonotonicNs timeout_ns) {
  if (!stream_ || stream_->awaits_disk) return Task::wait_for_work(timeout_ns);
  stream_->channel->wait_until_ready(timeout_ns);
}

}  // namespace ftnat::transfer
