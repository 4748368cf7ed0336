// What one node knows about the delivery of events to one collector. Any thread may call its functions.
//
// A committed batch is
//   *acknowledged* once the collector's TCP has acknowledged its events, on any node's connection;
//   *sent* if that was on this node, and no connection has failed since;
//   *read* once the collector has then answered the end of that connection with an orderly close;
//   *settled* once it is read, and has been sent for kRepetitionNs. A collector that crashes loses what it
//   has only
//     buffered, so each new connection repeats every batch that is not settled;
//   *queued* if it is not settled and this node has its events in memory.
//
// Every node queues every batch. The acknowledged and the settled batches only grow, so the nodes and their
// files can exchange them in any order.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "audit/batch_set.h"
#include "audit/exported_event.h"

namespace ftnat::audit {

// Several queues and senders add to these.
struct ExportStatistics {
  std::atomic<std::uint64_t> sent_event_count;
  // Left a full queue unacknowledged, and cannot be read from the audit trail.
  std::atomic<std::uint64_t> dropped_event_count;
  std::atomic<std::uint64_t> error_count;
};

struct QueuedEvent {
  LogPosition position;
  ExportedEvent event;
};

// Some batches with all of their events, which are sorted by position.
struct ExportBatches {
  BatchSet batches;
  std::vector<QueuedEvent> events;
};

struct ExportProgress {
  static constexpr LogPosition kNoPosition{Epoch{UINT64_MAX}, 0};

  LogPosition first = kNoPosition;  // Earlier batches precede the configuration of the collector.
  BatchSet acknowledged;
  BatchSet settled;
};

class ExportQueue {
 public:
  static constexpr std::size_t kDefaultCapacity = std::size_t{1} << 22;
  static constexpr MonotonicNs kRepetitionNs = 60 * kSecondNs;

  // `capacity` is a count of events. The allocations of the last recovery, which are batch 0 of the newest
  // branch, come on top of it, since no trail has them and a batch cannot be split.
  ExportQueue(ExportStatistics& statistics, bool has_trail, std::size_t capacity = kDefaultCapacity,
              MonotonicNs repetition_ns = kRepetitionNs)
      : statistics_(statistics), has_trail_(has_trail), capacity_(capacity), repetition_ns_(repetition_ns) {}

  // From the log.
  void append_batch(LogPosition position, std::span<const nat::NatEvent> events, const QuotaLimits& limits);
  // From a peer, the saved state or the audit trail.
  void merge_progress(const ExportProgress& progress);
  void merge_batches(const ExportBatches& source);
  // Retention is about to remove these from the audit trail.
  void mark_expired(const BatchSet& batches);

  [[nodiscard]] ExportProgress get_progress() const;
  // Those that merge_batches() would ignore.
  [[nodiscard]] BatchSet get_known_batches() const;
  // How many events merge_batches() should get at most.
  [[nodiscard]] std::size_t get_free_event_count() const;
  // The oldest queued batches that are not `excluded`, up to the one that reaches max_event_count.
  [[nodiscard]] ExportBatches copy_batches(const BatchSet& excluded, std::size_t max_event_count) const;
  [[nodiscard]] std::size_t count_unacknowledged_events(const BatchSet& excluded) const;
  [[nodiscard]] MonotonicNs get_repetition_ns() const { return repetition_ns_; }

  // For the sender. The due batches are those that are queued and not sent.
  [[nodiscard]] ExportBatches copy_due_batches(std::size_t max_event_count) const;
  void mark_sent(const BatchSet& batches, bool is_read = true);
  void mark_read(const BatchSet& batches);
  // The connection, if there is one, has not failed until now_ns. Returns whether a batch would be settled if
  // it were read.
  bool settle_batches(MonotonicNs now_ns);
  [[nodiscard]] bool are_sent_batches_settled() const;
  void reset_connection();

 private:
  struct Entry {
    BatchIndex batch = 0;
    ExportedEvent event;
  };

  // The caller of these holds mutex_.
  [[nodiscard]] ExportBatches collect_events(const BatchSet& batches, std::size_t max_event_count) const;
  [[nodiscard]] std::size_t count_events(const BatchSet& batches) const;
  [[nodiscard]] bool is_over_capacity() const;
  void remove_batches(const BatchSet& batches);
  void enforce_capacity();

  ExportStatistics& statistics_;
  const bool has_trail_;
  const std::size_t capacity_;
  const MonotonicNs repetition_ns_;

  mutable std::mutex mutex_;
  ExportProgress progress_;
  BatchSet sent_;
  BatchSet read_;
  BatchSet queued_;
  BatchSet expired_;
  std::map<Epoch, std::deque<Entry>> entries_;  // By branch ID. None is empty, and each is sorted by batch.
  std::size_t entry_count_ = 0;
  // Earlier values of sent_ by monotonic time. The oldest is first.
  std::deque<std::pair<MonotonicNs, BatchSet>> sent_samples_;
};

}  // namespace ftnat::audit
