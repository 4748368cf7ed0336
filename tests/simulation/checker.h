// Judges a run against the promises P1 to P6, from what the nodes store, commit and emit. Every function
// throws Violation if one is broken. It shares no logic with src/group.
#pragma once

#include "nat/translate/decision.h"
#include "packet/flow.h"
#include "tests/simulation/scheduler.h"

namespace ftnat::simulation {

constexpr GroupTimeMs kFlowTimeoutMs = 400;

struct Packet {
  std::uint64_t id = 0;
  packet::FlowKey key;
  GroupTimeMs processed_ms = 0;
  nat::Decision decision;
};

class Checker {
 public:
  explicit Checker(Scheduler& scheduler) : scheduler_(scheduler) {}

  // A primary appends its first batch after `parent`. `digest` is that of its state.
  void record_epoch(Epoch epoch, LogPosition parent, std::uint64_t digest);
  void record_digest(LogPosition position, std::uint64_t digest) { digests_[position] = digest; }
  void record_stored(NodeIndex node, LogPosition position);
  // `end` is the end of the log in which `batch` is committed.
  void record_commit(LogPosition end, BatchIndex batch);
  // The primary of `epoch` may emit until end_ns, in simulated time.
  void record_lease(Epoch epoch, MonotonicNs end_ns);
  // An operator has accepted that epochs which start before end_ns may lose records.
  void allow_loss(MonotonicNs end_ns) { loss_end_ns_ = end_ns; }

  Packet create_packet();
  // is_in_order: no earlier packet is held for output commit.
  void record_drop(const Packet& packet, Epoch epoch, bool is_in_order);
  // `packet` has passed the egress fence. `end` is the end of its node's log.
  void record_emission(const Packet& packet, NodeIndex node, LogPosition end);

  // How many packets with ids in [first_id, end_id) were neither emitted nor dropped by a verdict.
  [[nodiscard]] std::size_t count_lost_packets(std::uint64_t first_id, std::uint64_t end_id) const;
  [[nodiscard]] std::uint64_t get_next_packet_id() const { return is_resolved_.size(); }
  [[nodiscard]] std::uint64_t get_emitted_count() const { return emitted_count_; }
  [[nodiscard]] LogPosition get_committed_position() const { return committed_position_; }
  [[nodiscard]] std::size_t get_epoch_count() const { return epochs_.size(); }

  // Since the last call: the longest time from a packet's arrival until it or a later packet was resolved.
  MonotonicNs take_longest_outage_ns();

 private:
  struct EpochStart {
    LogPosition parent;
    bool may_lose = false;
  };
  struct Mapping {
    Endpoint external;
    GroupTimeMs refreshed_ms = 0;
  };
  // An inside endpoint and the remote port. The remote address is always the same.
  using Flow = std::pair<Endpoint, std::uint16_t>;

  // The position of `batch` in the log that ends at `end`.
  [[nodiscard]] LogPosition find_position(LogPosition end, BatchIndex batch) const;
  [[nodiscard]] bool is_prefix(LogPosition position, LogPosition end) const;
  void advance_history(LogPosition position);
  [[nodiscard]] std::optional<Endpoint> find_live_owner(const Packet& packet, Endpoint external,
                                                        std::optional<std::uint16_t> remote_port) const;
  void resolve_packet(const Packet& packet, bool ends_outage);
  void check_translation(const Packet& packet);

  Scheduler& scheduler_;
  std::map<Epoch, EpochStart> epochs_;
  std::map<LogPosition, std::uint64_t> digests_;
  std::array<std::map<Epoch, BatchIndex>, kGroupSize> stored_batches_;
  std::map<Epoch, MonotonicNs> lease_ends_;
  LogPosition committed_position_;
  Epoch recovered_epoch_ = 0;  // Commits of earlier epochs belong to a history that a recovery abandoned.
  MonotonicNs loss_end_ns_ = 0;

  std::map<Flow, Mapping> flows_;
  std::vector<bool> is_resolved_;  // By packet id.
  std::uint64_t emitted_count_ = 0;
  Epoch emitting_epoch_ = 0;
  std::vector<MonotonicNs> arrival_times_ns_;  // By packet id.
  std::uint64_t waiting_packet_id_ = 0;        // Follows the last packet that was resolved.
  MonotonicNs longest_outage_ns_ = 0;
};

}  // namespace ftnat::simulation
