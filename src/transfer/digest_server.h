// Answers one peer's requests for digests (row_digests.h). The RowChecker's steps run it.
#pragma once

#include "group/bulk_channel.h"
#include "transfer/row_digests.h"

namespace ftnat::transfer {

class DigestServer {
 public:
  enum class Activity : std::uint8_t { kClosed, kIdle, kAnswering };

  explicit DigestServer(RowDigestReader reader) : reader_(std::move(reader)) {}

  // Any thread. The channel replaces the peer's previous one.
  void queue_channel(std::unique_ptr<group::BulkChannel> channel, const DigestRequest& first_request);
  Activity serve_requests(MonotonicNs now_ns);

 private:
  struct Session {
    std::unique_ptr<group::BulkChannel> channel;
    std::optional<DigestRequest> request;  // Unanswered.
    group::BulkTimeout timeout;
  };

  Activity serve_session(Session& session, MonotonicNs now_ns);

  RowDigestReader reader_;
  RowDigests answer_;
  std::mutex mutex_;
  std::optional<Session> new_session_ GUARDED_BY(mutex_);
  std::optional<Session> session_;
};

}  // namespace ftnat::transfer
