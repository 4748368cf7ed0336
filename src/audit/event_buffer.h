// Events in memory, by log position. As in the trail, a position has the branch ID as its epoch.
#pragma once

#include <deque>
#include <span>

#include "audit/batch_set.h"
#include "audit/exported_event.h"
#include "nat/connection_events.h"

namespace ftnat::audit {

struct PositionedEvent {
  LogPosition position;
  ExportedEvent event;
};

// Some batches, which need not have an event each, and their events in the order of the positions.
struct ExportBatches {
  BatchSet batches;
  std::vector<PositionedEvent> events;
  std::vector<nat::ConnectionEvent> connections;  // Only in a sender's round. See ConnectionFeed.
  ClockError connection_clock_error = ClockError::kUnmeasured;  // Gives their exported bound.

  // `other` may have further events of the same batches.
  void add_batches(const ExportBatches& other);
};

// It takes each batch only once, so the same batch may arrive from the log, a file and a peer.
class EventBuffer {
 public:
  void add_batch(LogPosition position, std::span<const ExportedEvent> events);
  void add_batches(const ExportBatches& source);
  void remove_batches(const BatchSet& batches);

  // The oldest of `batches` that it holds, up to the one that reaches max_event_count.
  [[nodiscard]] ExportBatches copy_batches(const BatchSet& batches, std::size_t max_event_count) const;
  // The oldest batches that must go to leave max_event_count events.
  [[nodiscard]] BatchSet find_excess_batches(std::size_t max_event_count) const;
  [[nodiscard]] std::size_t count_events(const BatchSet& batches) const;
  [[nodiscard]] std::size_t get_event_count() const { return event_count_; }
  [[nodiscard]] const BatchSet& get_batches() const { return batches_; }
  // Includes the removed ones.
  [[nodiscard]] const BatchSet& get_added_batches() const { return added_batches_; }

 private:
  struct Entry {
    BatchIndex batch = 0;
    ExportedEvent event;
  };

  BatchSet batches_;
  BatchSet added_batches_;
  std::map<Epoch, std::deque<Entry>> entries_;  // By branch ID. None is empty, and each is sorted by batch.
  std::size_t event_count_ = 0;
};

}  // namespace ftnat::audit
