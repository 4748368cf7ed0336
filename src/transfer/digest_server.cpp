#include "transfer/digest_server.h"

#include "base/logging.h"

namespace ftnat::transfer {

void DigestServer::queue_channel(std::unique_ptr<group::BulkChannel> channel,
                                 const DigestRequest& first_request) {
  const std::lock_guard guard(mutex_);
  new_session_ = Session{std::move(channel), first_request};
}

DigestServer::Activity DigestServer::serve_requests(MonotonicNs now_ns) try {
  // Never waited for, since the bulk thread may stall within it.
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock && new_session_) {
    session_ = std::exchange(new_session_, std::nullopt);
    reader_.cancel_reading();
  }
  return session_ ? serve_session(*session_, now_ns) : Activity::kClosed;
} catch (const std::runtime_error& error) {
  log_debug("a peer's comparison of rows ended: {}", error.what());
  session_.reset();
  return Activity::kClosed;
}

DigestServer::Activity DigestServer::serve_session(Session& session, MonotonicNs now_ns) {
  group::BulkChannel& channel = *session.channel;
  if (!channel.try_flush()) {
    session.timeout.check_progress(channel, now_ns);
    return Activity::kAnswering;
  }
  if (!session.request) {
    const std::optional<Bytes> message = channel.try_receive();
    if (!message) return Activity::kIdle;
    session.request = DigestRequest::parse(*message);
  }
  if (!reader_.try_read(*session.request, answer_)) return Activity::kAnswering;
  session.request.reset();
  if (!channel.try_send(answer_.get_bytes())) throw std::runtime_error("the channel refuses the answer");
  return channel.try_flush() ? Activity::kIdle : Activity::kAnswering;
}

}  // namespace ftnat::transfer
