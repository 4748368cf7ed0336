// Sends the committed events to every IPFIX and syslog collector, at least once.
//
// All collectors read one ExportSource, which is the trail and what no trail has. Each has its own
// ExportCursor and CollectorSender, so one that fails or is slow does not affect the others. The trail makes
// the events durable and complete on every node, so this class only saves the cursors and exchanges them with
// the peers.
//
// With `audit = false` the trail is a *spool*: the same files in another directory, which keeps a record only
// until every collector has it.
#pragma once

#include "audit/audit_trail.h"
#include "audit/collector_sender.h"
#include "audit/export_state.h"
#include "audit/former_trail.h"
#include "audit/implied_releases.h"
#include "base/background_loop.h"
#include "peer/blocking_channel.h"

namespace ftnat::audit {

// The first byte of a bulk channel's first message. An ExportState follows it. The reply is an ExportState in
// several messages, and an empty one.
constexpr std::uint8_t kExportChannelTag = 4;
// In a node's data directory.
constexpr std::string_view kExportStateName = "export-state";
constexpr std::string_view kSpoolDirectoryName = "export-spool";

// The audit trail's, or else the spool's.
inline std::string_view get_trail_directory_name(bool is_audit_enabled) {
  return is_audit_enabled ? kAuditDirectoryName : kSpoolDirectoryName;
}

struct ExportOptions {
  std::filesystem::path data_directory;  // If empty, nothing is saved.
  // The other nodes. open_channel and its result throw std::runtime_error if the peer is unreachable, or once
  // a stop is requested.
  std::vector<NodeIndex> peers;
  std::function<std::unique_ptr<peer::BlockingChannel>(NodeIndex, const std::stop_token&)> open_channel;
  std::uint32_t interval_ms = 1000;                       // Of the exchanges with each peer.
  std::size_t capacity = ExportSource::kDefaultCapacity;  // Of the ExportSource, and in records of the spool.
  bool is_disk_hanging = false;                           // At the start, which must then not touch it.
  ConnectionStore* connection_store = nullptr;            // It outlives the exporter.
};

class EventExporter {
 public:
  // Loads the saved state, and starts a thread for each collector, one for each peer and two for the disk.
  explicit EventExporter(const config::TelemetryConfig& config, ExportOptions options = {});
  // Sends what is due, and saves the state.
  ~EventExporter();

  void set_primary(bool is_primary);
  // One thread reports each committed batch's events, on every node. `position` is from get_trail_position().
  // It never waits for the network or the disk.
  void append(LogPosition position, std::span<const nat::NatEvent> events, const QuotaLimits& limits = {},
              ClockError clock_error = {});

  // Any thread calls the rest.
  // A recovery undoes the releases of the lost tail, which may have been exported and be in no trail. So its
  // winner reports every allocation in force again. recovery_time_ms is that of the log::History.
  void append_recovered_allocations(WallTimeMs recovery_time_ms, std::span<const nat::NatEvent> events,
                                    ClockError clock_error = {});
  // Whether a collector was configured before that recovery, and this node has not got its allocations.
  // False for the time 0, which a history without a recovery has.
  [[nodiscard]] bool lacks_recovered_allocations(WallTimeMs recovery_time_ms) const;
  // A release before 0.4.0 kept no delivery state. So the last hour of the trail that it wrote until now_ms
  // is due again. A file carries that to the next process, unless the disk is unwritable: it may hang.
  void repeat_migrated_events(WallTimeMs now_ms, bool is_disk_writable = true);
  // `request` is the channel's first message, which starts with kExportChannelTag.
  void serve_peer(peer::BlockingChannel& channel, Bytes request);

  // Makes a trail with these options report to this exporter, which must outlive it. With `audit = false` it
  // makes them those of a spool.
  void attach_trail(AuditOptions& options);
  // See AuditOptions::on_files_listed. One thread calls it.
  void report_files(const std::vector<GroupFiles>& groups, bool is_backfilled);

  // For a directory that no node writes. It may wait for the disk.
  [[nodiscard]] bool has_unsettled_events();
  // Sums over the collectors of one format. Null if it has none.
  [[nodiscard]] const ExportStatistics* get_ipfix_statistics() const { return find_statistics("IPFIX"); }
  [[nodiscard]] const ExportStatistics* get_syslog_statistics() const { return find_statistics("syslog"); }

 private:
  struct Destination {
    Destination(const Collector& collector, ExportSource& source, ExportStatistics& format_statistics)
        : statistics(format_statistics), sender(collector, source, cursor, statistics) {}

    ExportStatistics& statistics;
    ExportCursor cursor;
    std::optional<ConnectionFeed> connection_feed;
    CollectorSender sender;
  };
  using TrailListing = std::shared_ptr<const std::vector<GroupFiles>>;

  [[nodiscard]] const ExportStatistics* find_statistics(const std::string& format_name) const;
  // Those of `batches` that some collector has not settled.
  [[nodiscard]] BatchSet select_unsettled(const BatchSet& batches) const;
  void count_dropped_events(const ExportBatches& dropped);
  [[nodiscard]] ExportState copy_cursors() const;
  // The batches whose connection records this node has, or expects to get.
  [[nodiscard]] BatchSet list_expected_batches() const;
  void merge_state(const ExportState& state);
  void fetch_from_peer(NodeIndex peer);

  [[nodiscard]] std::filesystem::path get_state_path() const {
    return options_.data_directory / kExportStateName;
  }
  void load_state();
  void save_state_if_due();
  void save_state();

  // For the spool: whether a collector needs the file, and the spool is within its capacity.
  [[nodiscard]] bool is_file_needed(const AuditFile& file) const;
  // Counts its events that a collector has not got as dropped.
  void report_expiring_file(const AuditFile& file);
  // `groups`, with the files from before a change of `audit`.
  std::vector<GroupFiles> join_former_trail(const std::vector<GroupFiles>& groups);
  void remove_former_spool_if_unneeded(const GroupFiles& current);
  // Gives each cursor that an earlier process has left without a first position the one from the trail.
  void restore_first_positions(const GroupFiles& current);
  // The ended histories whose releases a collector needs, and that the source lacks.
  [[nodiscard]] std::vector<EndedHistory> list_unexported_histories(
      const std::vector<GroupFiles>& groups) const;
  void add_implied_releases();

  const ExportOptions options_;
  const bool has_spool_;
  ExportSource source_{options_.capacity};
  SharedValue<std::optional<BatchSet>> primary_batches_;  // See ConnectionFeed.
  SharedValue<LogPosition> last_position_;                // Of append().
  std::map<std::string, ExportStatistics> statistics_;    // By the format's name.
  std::map<std::string, Destination> destinations_;       // By the collector's name.
  std::atomic<bool> is_primary_ = false;
  Relaxed<WallTimeMs> migrated_time_ms_;  // 0 if no migration is pending.
  std::atomic<bool> has_found_migrated_events_ = false;
  const WallTimeMs start_ms_ = get_wall_time_ms();
  // ExportState::configured_ms of an earlier process, until a listing of the trail has followed.
  SharedValue<std::map<std::string, WallTimeMs>> earlier_configured_ms_;
  SharedValue<TrailListing> backfilled_listing_;  // Null while the backfill copies files.

  // Owned by the caller of the trail's callbacks.
  std::optional<FormerTrail> former_trail_;
  std::uintmax_t spool_bytes_ = 0;
  bool has_unexported_histories_ = false;
  // Never settled, since a node on a foreign disk takes its peers' group for unrelated until it has joined.
  BatchSet unrelated_batches_;
  BatchSet expired_batches_;  // Files may overlap, and an event is dropped only once.

  // Owned by the thread that derives the implied releases.
  TrailListing::weak_type derived_listing_;

  // Owned by the thread that saves the state.
  bool is_state_loaded_ = false;
  MonotonicNs next_save_ns_ = 0;
  std::vector<LogPosition> saved_first_positions_;

  std::stop_source stop_source_;
  std::vector<std::jthread> threads_;
};

// Null if no collector is configured. Then it removes the saved state and the spool.
std::unique_ptr<EventExporter> create_event_exporter(const config::TelemetryConfig& config,
                                                     ExportOptions options);
// Ignores errors: a read-only disk must not prevent the start.
void remove_export_files(const std::filesystem::path& data_directory);

}  // namespace ftnat::audit
