#include "audit/backfill_server.h"

#include "audit/connection_backfill.h"
#include "base/logging.h"

namespace ftnat::audit {

void BackfillServer::start_transfer(std::unique_ptr<group::BulkChannel> channel, Bytes request) try {
  const bool is_for_trail = request[0] == kAuditChannelTag || request[0] == kSpoolChannelTag;
  const bool is_for_connections = request[0] == kConnectionChannelTag && connection_store_ != nullptr;
  if (!is_for_trail && !is_for_connections && (request[0] != kExportChannelTag || exporter_ == nullptr))
    return;
  std::erase_if(transfers_, [](const std::future<void>& transfer) {
    return transfer.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  });
  transfers_.push_back(
      std::async(std::launch::async, [this, request, channel = std::move(channel)]() mutable {
        try {
          peer::BlockingBulkChannel blocking_channel(std::move(channel));
          if (request[0] == kExportChannelTag) return exporter_->serve_peer(blocking_channel, request);
          if (request[0] == kConnectionChannelTag)
            return serve_connection_records(blocking_channel, *connection_store_, request);
          if (trail_ == nullptr) return serve_no_records(blocking_channel);
          trail_->serve_backfill(blocking_channel, request);
        } catch (const std::runtime_error& error) {
          log_warning("a transfer to a peer failed: {}", error.what());
        }
      }));
} catch (const std::system_error& error) {
  log_warning("cannot create a thread for a transfer to a peer: {}", error.what());
}

}  // namespace ftnat::audit
