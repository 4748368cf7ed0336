// Chooses the wall time of the open batch, which must not be after any packet that depends on its records.
//
// Where packets wait for their batch, that is the time of the seal. Without replication and wait_for_disk
// they do not, so it is the last time at which the batch was known to be empty.
#pragma once

#include "config/config.h"
#include "log/sequencer.h"
#include "peer/clock_exchange.h"

namespace ftnat::primary {

class OpenBatchTime {
 public:
  explicit OpenBatchTime(const config::ReplicationConfig& config)
      : emits_before_seal_(!config.enabled && !config.wait_for_disk) {}

  [[nodiscard]] bool stamps_early() const { return emits_before_seal_; }

  void mark_streams_empty(const peer::ClockExchange& clock, MonotonicNs now_ns) {
    if (emits_before_seal_) empty_time_ = {now_ns, clock.get_time(now_ns)};
    seal_time_.reset();
  }

  void poll_streams(const log::Sequencer& sequencer, const peer::ClockExchange& clock, MonotonicNs now_ns) {
    if (!emits_before_seal_) return;
    const Sample sample{now_ns, clock.get_time(now_ns)};  // Before the streams are read.
    if (!sequencer.has_records()) empty_time_ = sample;
  }

  // Precedes each attempt to seal the open batch.
  peer::VotedTime choose_stamp(const peer::ClockExchange& clock, MonotonicNs now_ns) {
    if (!emits_before_seal_) return clock.get_time(now_ns);
    if (!seal_time_) seal_time_ = {now_ns, clock.get_time(now_ns)};
    peer::VotedTime stamp = empty_time_.wall_time;
    // The batch may also have a release, whose last packet left long after the stamp.
    if (const WallTimeMs lead_ms{convert_to_whole_ms(seal_time_->monotonic_ns - empty_time_.monotonic_ns)};
        lead_ms > kMaxStampLeadMs)
      stamp.error = encode_clock_error(lead_ms + 1);
    return stamp;
  }

  // The batch is in the log. The next one has been open since the first attempt to seal it.
  void finish_batch() {
    if (seal_time_) empty_time_ = *seal_time_;
    seal_time_.reset();
  }

 private:
  struct Sample {
    MonotonicNs monotonic_ns = 0;
    peer::VotedTime wall_time;
  };

  const bool emits_before_seal_;
  Sample empty_time_;
  std::optional<Sample> seal_time_;
};

}  // namespace ftnat::primary
