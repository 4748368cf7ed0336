// What a node requires of its audit trail. AuditTrail implements it with files and threads, and tests in
// memory. No function waits for the disk.
#pragma once

#include "audit/audit_group.h"
#include "base/threads.h"
#include "log/batch.h"
#include "nat/events.h"

namespace ftnat::audit {

struct AuditStatistics {
  Counter written_record_count;
  Counter dropped_record_count;  // The queue was full.
  Counter write_error_count;
  Counter gap_count;
};

class AuditSink {
 public:
  virtual ~AuditSink() = default;

  // One thread at a time calls the functions from append() to has_group().
  // Reports the next committed batch. Batches without events may be left out, though the trail then ends
  // earlier. Batches that were reported before, by this process or an earlier one, do no harm.
  virtual void append(const log::BatchHeader& header, std::span<const nat::NatEvent> events) = 0;
  // The next batch follows `position`, which is from AuditCursor. It may be behind the last batch reported,
  // or belong to another group. Discards the batches that still wait for set_group().
  virtual void skip_to(LogPosition position) = 0;
  // Supplies the branch ID that the position of skip_to() lacked. No batch has been reported since then.
  virtual void set_predecessor_branch(Epoch /*branch_id*/) {}
  // Names the group of the batches since skip_to(), which stay in memory until then. If is_from_disk, the
  // group is that of the node's stored state, and so of any audit files without a label.
  virtual void set_group(AuditGroup group, bool is_from_disk) = 0;
  [[nodiscard]] virtual bool has_group() const = 0;

  // Any thread calls the rest.
  // Starts to write the batches that are queued. Returns a ticket for is_flushed().
  virtual std::uint64_t request_flush() = 0;
  // Whether the batches that were queued when request_flush() returned `ticket` are durable.
  [[nodiscard]] virtual bool is_flushed(std::uint64_t ticket) const = 0;
  // An increase ends the wait for a flush.
  [[nodiscard]] std::uint64_t get_write_error_count() const {
    return get_statistics().write_error_count.get();
  }
  // Whether the disk fails or hangs, or the peers may have records that this node lacks, archives included.
  // False for a gap that they share.
  [[nodiscard]] virtual bool lacks_records() const = 0;
  [[nodiscard]] virtual const AuditStatistics& get_statistics() const = 0;
};

}  // namespace ftnat::audit
