// One thread's access to the state for live traffic. A steady packet is judged without a lock.
// Any other input runs as a Transaction, whose record enters the thread's stream before the locks are
// released.
#pragma once

#include "log/sequencer.h"
#include "nat/translate/transaction.h"

namespace ftnat::nat {

// The subscriber that could own the connection of a key that has none, or a reason to drop. Takes no lock.
Decision locate_subscriber(const NatState& state, const packet::FlowKey& key);

// Whether `input` opens a connection from the inside, if its key has none.
inline bool is_outbound_opening(const packet::FlowInput& input) {
  return input.key.side == Side::kInside &&
         (input.key.protocol != packet::Protocol::kTcp || TcpTracker::is_opening_segment(input.tcp));
}

// What a dry run of Executor::process() has found.
struct PlannedLeg {
  std::uint32_t subscriber = 0;
  Connection connection{};  // As far as it was planned.
  packet::DropReason drop_reason = packet::DropReason::kNone;
  std::uint32_t rule = kNoIndex;          // The firewall rule that matched, whatever its action.
  std::uint32_t full_address = kNoIndex;  // The index of the address that had no block.
  bool is_open = false;                   // The connection is live already, so no rule applies.
  bool is_new_subscriber = false;         // An IPv6 one without rows.
  bool has_new_port = false;
  bool takes_block = false;
  bool reclaims_block =
      false;  // It passes if a spare block of full_address gives way. No port is chosen yet.
};

// The binding that a dry run assumes for an IPv6 host that has none.
struct PlannedHost {
  Ipv4Address id;
  std::uint32_t subscriber = kNoIndex;
  const ClassPolicy* new_subscriber_class = nullptr;  // Null if the subscriber has a binding.
};

class Executor {
 public:
  // With planned_legs it is a dry run: process() appends its plan there, and neither it nor execute() changes
  // anything.
  Executor(NatState& state, log::Stream& stream, std::size_t writer,
           std::vector<PlannedLeg>* planned_legs = nullptr)
      : state_(state), stream_(stream), writer_(writer), planned_legs_(planned_legs) {}
  [[nodiscard]] std::size_t get_writer() const { return writer_; }

  [[nodiscard]] bool is_dry_run() const { return planned_legs_ != nullptr; }
  [[nodiscard]] PlannedHost& get_planned_host() { return planned_host_; }
  [[nodiscard]] NatState& get_state() const { return state_; }
  [[nodiscard]] log::Stream& get_stream() const { return stream_; }
  [[nodiscard]] const Policy& get_policy() const { return state_.get_policy(); }
  [[nodiscard]] std::uint64_t get_created_count() const { return created_count_.get(); }
  // The connections whose first packet had to wait for the disks.
  [[nodiscard]] std::uint64_t get_disk_wait_count() const { return disk_wait_count_.get(); }
  // Two disks have the log up to `batch`. Nothing waits for them before the first call.
  void set_durable_batch(BatchIndex batch) { durable_batch_ = batch; }
  [[nodiscard]] BatchIndex get_durable_batch() const { return durable_batch_; }

  // Judges a packet. With may_create false, one that would open a connection is dropped as overload. After
  // DropReason::kDiskWait, it can be judged again once the decision's required_batch is durable.
  // hairpin_peer is for a leg of a hairpin (hairpin.h).
  Decision process(const packet::FlowInput& input, GroupTimeMs now, bool may_create,
                   std::uint32_t predicted_slot = kNoSlot, std::optional<Endpoint> hairpin_peer = {});
  // Its part under the subscriber's lock, which also runs a RecordType::kPcpMap.
  Decision process_locked(StateRecord& record, bool may_create, std::optional<Endpoint> hairpin_peer);
  // The translation of a live connection, for an ICMP error. Changes nothing (RFC 4787 REQ-12).
  [[nodiscard]] Decision find(const packet::FlowKey& key, GroupTimeMs now) const;
  // Judges a RST or FIN as process() would, but changes nothing.
  [[nodiscard]] Decision inspect_segment(const packet::FlowInput& input, GroupTimeMs now) const;
  // Runs an input that is not a packet. Returns its batch, or 0 if it changed nothing or the stream is full.
  BatchIndex execute(StateRecord record);
  // Ends the connection in `slot` if its row is still `expected`, which was read without a lock.
  void terminate_if_unchanged(std::uint32_t slot, const Connection& expected, GroupTimeMs now);
  // Keeps the remote host of `row`, a ConnectionKind::kSharedPortless, from other subscribers until end_ms,
  // also after the row's removal. Returns false if the stream or the table is full.
  bool start_remote_host_rest(const Connection& row, GroupTimeMs end_ms);
  // Logs the rate-limited event of a NAT64 limit with the value `limit`. `subscriber` is that of `prefix`,
  // and needed only for DropReason::kHostQuota. The caller holds no subscriber's lock.
  void report_host_refusal(packet::DropReason reason, const Ipv6Prefix& prefix, std::uint32_t subscriber,
                           std::uint32_t limit, GroupTimeMs now);
  // These three are such inputs, and return whether they changed the state.
  bool reserve_ports(std::uint32_t subscriber, GroupTimeMs now);
  bool execute_for_block(RecordType type, std::uint32_t block, GroupTimeMs now);
  bool release_block(std::uint32_t block, GroupTimeMs now) {
    return execute_for_block(RecordType::kBlockRelease, block, now);
  }

  void count_traffic(std::uint32_t subscriber, Side side, std::uint16_t ip_length) {
    add_traffic_entry(get_traffic_counter(subscriber, side), ip_length);
  }
  // For a connection that a RecordGroup has opened. `rule` is the firewall's, or kNoIndex.
  void count_opening(std::uint32_t rule) {
    created_count_.add();
    if (rule != kNoIndex) add_traffic_entry(rule, 0);
  }
  // Logs the counts since the last call. Those for which the stream has no space are lost.
  void flush_traffic();

 private:
  void add_traffic_entry(std::uint32_t counter, std::uint16_t ip_length) {
    traffic_record_.add_entry(counter, ip_length);
    if (traffic_record_.is_full()) flush_traffic();
  }
  Decision plan_leg(StateRecord& record, std::optional<Endpoint> hairpin_peer);
  Decision decide(Transaction& transaction, const StateRecord& record, bool is_change);
  BatchIndex append_and_apply(Transaction& transaction);
  bool try_start_notice(NatEventKind kind, std::uint32_t subscriber, GroupTimeMs now);
  void report_refusal(Transaction& transaction, const StateRecord& record);

  NatState& state_;
  log::Stream& stream_;
  std::size_t writer_;
  std::vector<PlannedLeg>* planned_legs_;
  PlannedHost planned_host_;
  GroupTimeMs next_notice_ms_ = 0;
  BatchIndex durable_batch_ = kMaxBatchIndex;
  Counter created_count_;
  Counter disk_wait_count_;
  TrafficRecord traffic_record_;
};

}  // namespace ftnat::nat
