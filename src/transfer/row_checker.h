// The task that compares this node's rows with its peers', and repairs them. Replay stores most rows without
// executing their records, and never reads the others, so nothing else notices a wrong one.
//
// A pass goes through every table, a range of slots at a time, and asks one peer for its digests
// (row_digests.h). Only if a row differs does it ask the other peer. The node is *outvoted* if those two
// agree on that row. It then discards its state, a primary after it has handed over. A node judges only
// itself. An error that its IndexChecker finds has the same result.
//
// A copy repeats its source's errors. So the peers count as two only if this node's rows have matched a
// peer's since either peer last loaded its own: in a whole pass without a difference, or by a fetch.
// A cold replica also copies each changed row with an increment. Its vote for a row counts only if both peers
// had the row's last change before such a pass began.
#pragma once

#include "group/peer_network.h"
#include "transfer/digest_server.h"
#include "transfer/index_checker.h"

namespace ftnat::transfer {

class RowChecker final : public Task {
 public:
  struct Options {
    NodeIndex self = 0;
    MonotonicNs pass_interval_ns = 0;
    RandomSource random;
  };

  RowChecker(nat::NatState& rows, LogFollower& follower, PrimaryCuts& primary, group::PeerNetwork& network,
             Options options);

  MonotonicNs step(MonotonicNs now_ns) override;

  // Any thread calls the rest.
  // Takes a channel whose first message has kDigestChannelTag. Throws std::runtime_error if that is invalid.
  void queue_channel(std::unique_ptr<group::BulkChannel> channel, Bytes request);
  [[nodiscard]] bool is_outvoted() const {
    return outvoted_log_id_.get() == follower_.state.get_identity().log_id;
  }
  [[nodiscard]] std::uint64_t get_pass_count() const { return pass_count_.get(); }
  // A row counts in each pass that finds it.
  [[nodiscard]] std::uint64_t get_differing_row_count() const { return differing_row_count_.get(); }

 private:
  // One request, its answer, and this node's own reading at the answer's cut.
  struct Exchange {
    NodeIndex peer = 0;
    DigestRequest request;
    bool is_sent = false;
    bool is_answered = false;
    group::BulkTimeout timeout;
  };
  struct Difference {
    std::uint32_t index;  // In the range.
    RowDigests::Digest peer_digest;
  };

  // Each of these four returns the time of the next step.
  MonotonicNs compare_rows(MonotonicNs now_ns);
  MonotonicNs judge_first_answer(bool is_usable, MonotonicNs now_ns);
  MonotonicNs judge_second_answer(bool is_usable, MonotonicNs now_ns);
  MonotonicNs finish_range();
  // Returns false if the node has no usable rows.
  bool start_range(MonotonicNs now_ns);
  // Returns whether both readings are complete. Throws std::runtime_error if the channel fails.
  bool advance_exchange(Exchange& exchange, MonotonicNs now_ns);
  [[nodiscard]] bool are_peers_independent(const Difference& difference) const;
  void discard_state();
  [[nodiscard]] std::uint32_t get_end_slot(std::uint32_t table_index) const;
  [[nodiscard]] NodeIndex get_second_peer() const;
  [[nodiscard]] std::string describe_row(const Difference& difference) const;

  nat::NatState& rows_;
  LogFollower& follower_;
  group::PeerNetwork& network_;
  const Options options_;
  std::array<DigestServer, kGroupSize - 1> servers_;  // For the two nodes after this one.
  std::array<std::unique_ptr<group::BulkChannel>, kGroupSize> channels_;

  RowDigestReader reader_;
  IndexChecker index_checker_{rows_, follower_, reader_};
  NodeIndex first_peer_;  // It changes with each pass, and when its answer is of no use.
  DigestRequest range_;
  std::uint64_t range_log_id_ = 0;
  std::uint32_t peer_end_slot_ = 0;  // Of range_.table_index.
  MonotonicNs range_start_ns_ = 0;
  std::optional<MonotonicNs> next_range_ns_;
  std::optional<Exchange> exchange_;
  RowDigests own_digests_;
  RowDigests peer_digests_;
  std::vector<Difference> differences_;             // From the first peer.
  RowDigests::Header first_header_;                 // Of the first peer's answer.
  std::array<BatchIndex, kGroupSize> peer_cuts_{};  // Of each peer's last answer. It has applied that batch.
  // Each row has matched a peer's since this batch was committed.
  BatchIndex matched_batch_ = 0;
  // Both peers had applied this batch before the last pass without a difference, and before the current pass.
  BatchIndex matched_peer_cut_ = 0;
  BatchIndex pass_start_peer_cut_ = 0;
  std::optional<BatchIndex>
      pass_start_batch_;  // Empty if this pass has found a difference, or spans a fetch.

  Relaxed<std::uint64_t> outvoted_log_id_;
  Counter pass_count_;
  Counter differing_row_count_;
};

}  // namespace ftnat::transfer
