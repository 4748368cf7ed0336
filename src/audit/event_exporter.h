// Sends the committed events to every IPFIX and syslog collector, at least once. Each has its own ExportQueue
// and CollectorSender, so one that fails or is slow does not affect the others.
//
// A queue gets the batches that this process has not seen in the log from three sources: the peers' queues,
// the file that the last process saved, and the audit trail.
#pragma once

#include <list>

#include "audit/audit_sink.h"
#include "audit/audit_store.h"
#include "audit/collector_sender.h"
#include "audit/export_reserve.h"
#include "base/event.h"
#include "peer/blocking_channel.h"

namespace ftnat::audit {

// The first byte of a bulk channel's first message. An ExportState follows it. The reply is an ExportState in
// several messages, and an empty one.
constexpr std::uint8_t kExportChannelTag = 4;
constexpr std::string_view kExportStateName = "export-state";  // In a node's data directory.

struct ExportOptions {
  std::filesystem::path state_path;  // If empty, nothing is saved.
  bool has_trail = false;
  // The other nodes. open_channel and its result throw std::runtime_error if the peer is unreachable, or once
  // a stop is requested.
  std::vector<NodeIndex> peers;
  std::function<std::unique_ptr<peer::BlockingChannel>(NodeIndex, const std::stop_token&)> open_channel;
  std::uint32_t interval_ms =
      1000;  // Of the exchanges with each peer, and the shortest one between two saves.
  std::size_t queue_capacity = ExportQueue::kDefaultCapacity;
  bool is_disk_hanging = false;  // At the start, which must then write nothing.
};

class EventExporter final : public EventStore {
 public:
  // Loads the saved state, and starts a thread for each collector, one for each peer and one for the disk.
  explicit EventExporter(const config::TelemetryConfig& config, ExportOptions options = {});
  // Sends what is due, and saves the state.
  ~EventExporter() override;

  void set_primary(bool is_primary);
  // One thread reports each committed batch's events, on every node. `position` is from get_trail_position().
  // It never waits for the network or the disk.
  void append(LogPosition position, std::span<const nat::NatEvent> events, const QuotaLimits& limits = {});
  // A recovery undoes the releases of the lost tail, which may have been exported. So its winner reports
  // every allocation in force again, as batch 0 of the new branch. The other nodes copy that from it.
  void append_recovered_allocations(Epoch branch_id, std::span<const nat::NatEvent> events);

  // Any thread calls the rest.
  // Without a trail, a flush saves every queued event.
  std::uint64_t request_flush() override;
  [[nodiscard]] bool is_flushed(std::uint64_t ticket) const override {
    return completed_flush_count_ >= ticket;
  }
  [[nodiscard]] std::uint64_t get_write_error_count() const override { return failed_flush_count_; }
  // Whether a collector has had events of an earlier branch, and this node has not got batch 0 of this one.
  [[nodiscard]] bool lacks_recovered_allocations(Epoch branch_id) const;
  // Whether a queue has events. The trail may have more.
  [[nodiscard]] bool has_unsettled_events() const;
  // `request` is the channel's first message, which starts with kExportChannelTag.
  void serve_peer(peer::BlockingChannel& channel, Bytes request);
  // Queues the oldest batches of the trail that are due, as far as there is room.
  void load_from_trail(const std::vector<GroupFiles>& groups);
  // An earlier release kept no delivery state. So the last hour of the trail that it wrote until now_ms is
  // due again. A file carries that to the next process, unless the disk is unwritable: it may hang.
  void repeat_migrated_events(WallTimeMs now_ms, bool is_disk_writable = true);
  // Queues the due batches of a file that retention is about to remove.
  void load_expiring_file(const AuditFile& file);
  // Sums over the collectors of one format. Null if it has none.
  [[nodiscard]] const ExportStatistics* get_ipfix_statistics() const { return ipfix_statistics_.get(); }
  [[nodiscard]] const ExportStatistics* get_syslog_statistics() const { return syslog_statistics_.get(); }

 private:
  std::unique_ptr<ExportStatistics> add_senders(const std::vector<std::string>& collectors,
                                                const ExportFormat& format);
  void merge_state(const ExportState& state);
  void fetch_from_peer(NodeIndex peer);
  void load_state();
  void load_reserve();
  void run_state_writer(const std::stop_token& stop_token);
  void save_state_if_due(bool is_flushing);
  void save_state(bool is_final);
  void save_state_file(bool is_final);
  // Saves the batches that the state file lacks. Throws std::runtime_error if they do not fit.
  void save_into_reserve();
  void maintain_reserve();
  // The next process counts the unacknowledged events that the saved state lacks as dropped. Their count is
  // overwritten in place, which a full disk allows.
  void save_unsaved_counts(bool is_state_current);
  void load_unsaved_counts();

  const ExportOptions options_;
  std::unique_ptr<ExportStatistics> ipfix_statistics_;
  std::unique_ptr<ExportStatistics> syslog_statistics_;
  std::map<std::string, ExportQueue> queues_;  // With the keys of ExportState.
  std::list<CollectorSender> senders_;
  Relaxed<WallTimeMs> migrated_time_ms_;  // 0 if no migration is pending.
  std::atomic<bool> has_found_migrated_events_ = false;

  // Owned by the thread that saves the state.
  MonotonicNs next_save_ns_ = 0;
  std::vector<LogPosition> saved_first_positions_;
  // With the keys of queues_: the batches in the state file, and those in that file or the reserve.
  std::map<std::string, BatchSet> file_batches_;
  std::map<std::string, BatchSet> saved_batches_;
  ExportReserve reserve_{options_.state_path};
  bool is_disk_full_ = false;  // At the last attempt to save the state file, and only without a trail.
  bool has_save_error_ = false;
  std::optional<std::array<std::uint64_t, 2>> unsaved_counts_;  // As in their file: IPFIX, syslog.

  // Sequentially consistent: a save includes the batches that precede the requests that it has seen.
  std::atomic<std::uint64_t> requested_flush_count_ = 0;
  std::atomic<std::uint64_t> completed_flush_count_ = 0;
  std::atomic<std::uint64_t> failed_flush_count_ = 0;
  Event flush_request_;

  std::stop_source stop_source_;
  std::vector<std::jthread> threads_;
};

// Null if no collector is configured. Then it removes the saved state.
std::unique_ptr<EventExporter> create_event_exporter(const config::TelemetryConfig& config,
                                                     ExportOptions options);

}  // namespace ftnat::audit
