// The packet path of one worker, on any node: judges each frame on arrival, holds those that this node cannot
// decide yet, and translates them at their release.
//
// A burst is divided into groups, which pass through the stages of packet_group.h. A steady packet, which
// only reads a released connection, is then rewritten with no lock and no shared write. Any other takes the
// general path, one at a time.
//
// A verdict is valid for the read lease under which its frame arrived, since `connections --end` outwaits
// only that. A frame may wait for longer, and then leaves only after renew_verdicts().
#pragma once

#include "datapath/emit_permission.h"
#include "datapath/fragment_exchange.h"
#include "datapath/hint_limiter.h"
#include "datapath/ipv6_group.h"
#include "datapath/opening_queue.h"
#include "datapath/output_queue.h"
#include "datapath/segment_verifier.h"
#include "datapath/source_filter.h"
#include "packet/rewrite.h"

namespace ftnat::datapath {

constexpr std::size_t kMaxBurstSize = 256;

// Orders the held frames of an IPv6 host's flow. Unlike a hash of its ID, it is the same before the binding.
inline std::uint64_t compute_order_hash(const nat::NatState& state, packet::FlowKey key,
                                        std::uint64_t host_hash) {
  key.local_address = {static_cast<std::uint32_t>(host_hash)};
  key.reserved = 0;
  return state.flow_index.compute_hash(key);
}

// What the packet path would do with a frame, if it judged that next.
struct FramePrediction {
  bool passes_at_once = false;  // By its own verdict. It may still be held behind its flow.
  bool is_held = false;
  bool awaits_barrier = false;  // It would be dropped, unless a read barrier shows that the rows were stale.
};

class BurstProcessor {
 public:
  // `seed` and `partition` are those of the Translator.
  BurstProcessor(const nat::NatState& state, const EmitPermission& permission, nat::FragmentCache& fragments,
                 ResetTimeTable& emitted_resets, HoldQueue& held_frames, RequestClient& client,
                 OpeningQueue& openings, OutputQueue& output, MessageQueue& outbox, std::uint64_t seed,
                 nat::Translator::Partition partition);

  // Precedes the next six in each burst of the WorkerGate. The node has a lease from now_ns, which is after
  // the frames' arrival, until lease_end_ns. Returns false if the policy is not in force yet, so that no
  // frame can be judged.
  bool begin_burst(MonotonicNs now_ns, MonotonicNs lease_end_ns);
  // After max_opening_count new connections, it refuses the others. Returns how many it has admitted.
  // With defers_openings, the plain ones go to the OpeningQueue.
  std::size_t judge_frames(std::span<const Frame> frames, std::size_t max_opening_count,
                           bool defers_openings);
  // For the LoadShedder, before judge_frames(). `packet` is valid.
  [[nodiscard]] FramePrediction predict_frame(const Frame& frame, const packet::Packet& packet) const;
  // Whether over 7/8 of the room for frames that wait for a read barrier is taken.
  [[nodiscard]] bool has_many_barrier_waits() const {
    return barrier_waits_.size() > held_frames_.get_capacity() / 16 * 7 + held_frames_.get_refusal_count();
  }
  // Translates or drops held frames that are decided. Returns whether there were any.
  bool release_frames(MonotonicNs min_arrival_ns);
  // See SegmentVerifier.
  bool verify_segments() {
    return verifier_.verify_segments(barrier_ns_, permission_.get_writable_epoch(), now_ns_);
  }
  // Exchanges reports with the peers, and emits the fragments that waited for one or for a
  // buffer. Returns whether there was work.
  bool release_fragments();
  // Ends the burst. If a verdict in the OutputQueue is no longer valid, it drops the frames of terminated
  // connections there. It always drops those from another shard's address.
  void renew_verdicts();
  // Whether the verdicts of all frames in the OutputQueue are valid.
  [[nodiscard]] bool has_valid_verdicts(MonotonicNs now_ns) const { return now_ns < verdict_end_ns_; }

  void add_fragment_reports(NodeIndex peer, Bytes reports) { exchange_.add_received_reports(peer, reports); }
  // Whether release_fragments() has work, now or soon.
  [[nodiscard]] bool has_fragment_work() const { return exchange_.has_reports() || translator_.has_copies(); }
  [[nodiscard]] bool has_segment_work() const { return verifier_.has_work(permission_.get_barrier_ns()); }
  void report_unverified_segments(MonotonicNs now_ns) { verifier_.report_unverified_segments(now_ns); }
  [[nodiscard]] bool has_unreported_segments() const { return verifier_.has_unreported_segments(); }

  // Drops the held frames that arrived before min_arrival_ns. It does not use the state.
  void expire_frames(MonotonicNs min_arrival_ns);

 private:
  struct Item {
    packet::Packet packet;
    std::uint64_t hash;
    std::uint32_t slot;
    packet::DropReason parse_error;
  };

  // The general path's verdict on a valid packet at its arrival.
  struct Judgment {
    nat::RouteRequest request;
    Ipv6Address host;
    bool has_read_row = false;
    nat::LocalVerdict verdict;
  };
  struct DatagramFlow {
    std::uint64_t datagram_hash;
    std::uint64_t flow_hash;
  };
  struct BarrierWait {
    HeldFrame* held;
    MonotonicNs arrival_ns;
    // Not 0: refuse_opening() has refused the first frame of a flow as the primary of this epoch. If the node
    // still is at the barrier, no other has opened the connection before that.
    Epoch writable_epoch = 0;
  };
  struct BufferWait {
    HeldFrame* placeholder;
    std::uint64_t copy_count;
    MonotonicNs start_ns;
  };

  // Precedes up to kMaxBurstSize calls of SegmentVerifier::add_packet().
  void begin_segments();
  // For the packets of `group` that are not steady.
  void prefetch_hold_buckets(const PacketGroup& group) const;
  // Emits or holds each packet of `group`, which has passed all stages.
  void finish_group(const PacketGroup& group);
  // These two replace judge_frames()'s loop and finish_group() while NAT64 is enabled.
  void judge_mixed_frames(const GroupContext& context, std::span<const Frame> frames);
  void finish_mixed_group(const PacketGroup& group, Ipv6Group& ipv6_group);
  // For a frame that is not steady. `position` is its index in `group`.
  [[gnu::always_inline]] void judge_frame(const Frame& frame, const PacketGroup& group, std::size_t position,
                                          Item& item) {
    item.parse_error = packet::parse_packet(frame, item.packet);
    item.hash = group.hashes[position];
    item.slot = group.slots[position];
    if (request_item(frame, item)) return;
    if (item.parse_error == packet::DropReason::kIpv6)
      return judge_ipv6_frame(frame, group.segments[position].key.local_address, item.slot);
    judge_item(frame, item);
  }
  // Emits the steady packets from `position` on, up to the first that is none or follows a held frame.
  // Returns that one's position.
  std::size_t emit_steady_packets(const PacketGroup& group, std::size_t position);
  // Whether a packet with one leg needs nothing but emit_plain_packet().
  [[nodiscard]] bool is_plain_packet(const packet::Packet& packet, Side side) const {
    return (packet.kind == packet::PacketKind::kFlow) &
           packet::needs_only_rewrite(packet.ttl, packet.ip_length, egress_mtus_[to_index(side)]);
  }
  void emit_plain_packet(Frame frame, const packet::Packet& packet, const nat::Route::Leg& leg);
  // Holds a plain packet that needs the primary, as judge_item() would. Returns false for any other.
  // With kIsIpv6, host_id is from nat::resolve_host().
  template <bool kIsIpv6 = false>
  bool request_item(const Frame& frame, const Item& item, Ipv4Address host_id = {});
  // For request_item(), in an overload. Returns false unless this node is the primary.
  bool refuse_opening(const Frame& frame, const Item& item);
  [[nodiscard]] Judgment judge_arrival(const Frame& frame, const packet::Packet& packet, bool may_create,
                                       BatchIndex readable_batch, std::uint32_t predicted_slot) const;
  void judge_item(Frame frame, const Item& item);
  // predicted_slot is for the key with predicted_host_id.
  void judge_ipv6_frame(const Frame& frame, Ipv4Address predicted_host_id, std::uint32_t predicted_slot);
  // release_frame() for a packet between the families that needs only a rewrite. Returns false for any other.
  bool emit_plain_ipv6_packet(Frame frame, const packet::Packet& packet, const nat::Route& route);
  // Renews the host ID in the request of a frame that is not plain.
  void resolve_host(HeldFrame& held) const;
  // nat::judge_locally(), except that a packet needs the primary if it would depend on an unreleased policy.
  [[nodiscard]] nat::LocalVerdict judge_packet(const packet::Packet& packet, const nat::RouteRequest& request,
                                               Ipv6Address host, BatchIndex readable_batch,
                                               std::uint32_t predicted_slot = nat::kNoSlot) const;
  [[nodiscard]] const nat::TimeoutTable& get_timeouts(const nat::Connection& connection) const {
    return (*timeouts_)[connection.class_index];
  }
  // Returns null, and drops `frame`, if there is no room.
  HeldFrame* hold_frame(Frame frame, const packet::Packet& packet, std::uint64_t flow_hash,
                        const nat::LocalVerdict& verdict);
  // Judges the provisional get_releasable() again. Returns false if it now waits for the primary.
  bool confirm_verdict(HeldFrame& held);
  // How many more copies the release of held frames may add to the Translator.
  [[nodiscard]] std::size_t count_free_copies() const;
  [[nodiscard]] bool may_add_copies(const HeldFrame& held) const;
  // Gets the buffers of the port that the release of `held` needs. Returns false if there is none.
  bool acquire_buffers(HeldFrame& held);
  // Starts or ends the wait for a buffer, and returns has_buffer.
  bool record_allocation(bool has_buffer);
  // Moves a copy into a buffer of the port. Returns false if there is none.
  bool restore_copy(HeldFrame& held);
  void drop_held_frame(const HeldFrame& held, packet::DropReason reason);
  // Precedes the output of `held`.
  void begin_release(const HeldFrame& held);
  void record_emitted_reset(const packet::FlowInput& input, std::uint32_t predicted_slot);
  // HoldQueue::prefetch_releasable(), with the lines that record_emitted_reset() needs.
  void prefetch_releasable(std::size_t max_count) const;
  // Releases the next frames while they are plain and need only a rewrite, up to max_count. Returns the
  // count.
  std::size_t release_plain_frames(std::size_t max_count, MonotonicNs min_arrival_ns);
  // Returns false if some of its output waits for buffers in the Translator.
  bool release_frame(Frame frame, const packet::Packet& packet, const nat::Route& route);
  // `placeholder` is the first of its flow, and keeps the others behind the Translator's present copies.
  void wait_for_copies(HeldFrame& placeholder) {
    buffer_waits_.push_back({&placeholder, translator_.get_added_copy_count(), now_ns_});
  }
  // Judges the frames again that were refused by rows older than themselves.
  void judge_barrier_waits();
  // Returns a fragment's flow hash. A later one follows the flow of its datagram's first one.
  std::uint64_t match_datagram_flow(const Frame& frame, const Item& item);
  [[nodiscard]] std::uint64_t find_datagram_flow(std::uint64_t datagram_hash) const {
    const DatagramFlow& entry = datagram_flows_[datagram_hash % datagram_flows_.size()];
    return entry.datagram_hash == datagram_hash ? entry.flow_hash : datagram_hash;
  }

  const nat::NatState& state_;
  const EmitPermission& permission_;
  HoldQueue& held_frames_;
  RequestClient& client_;
  OpeningQueue& openings_;
  OutputQueue& output_;
  nat::Translator translator_;
  FragmentExchange exchange_;
  ResetTimeTable& emitted_resets_;
  SegmentVerifier verifier_;
  SourceFilter source_filter_;

  // For the current burst.
  const nat::Policy* policy_ = nullptr;
  MonotonicNs now_ns_ = 0;
  MonotonicNs lease_end_ns_ = 0;
  GroupTimeMs now_ms_ = 0;
  MonotonicNs barrier_ns_ = 0;
  BatchIndex readable_batch_ = 0;  // Read after barrier_ns_, and before the rows that it is compared with.
  Epoch writable_epoch_ = 0;       // Read after barrier_ns_.
  std::size_t remaining_opening_count_ = 0;
  bool defers_openings_ = false;
  const nat::ClassTimeouts* timeouts_ = nullptr;          // The policy's, or merged_timeouts_.
  std::array<std::uint16_t, 2> egress_mtus_{};            // By the side that a packet arrived on.
  std::span<const nat::ReplacedLimits> replaced_limits_;  // Those that unreleased policies have replaced.

  // The earliest end of a verdict in the OutputQueue, and among the Translator's copies.
  MonotonicNs verdict_end_ns_ = 0;
  MonotonicNs copy_verdict_end_ns_ = std::numeric_limits<MonotonicNs>::max();
  std::deque<BufferWait> buffer_waits_;
  std::deque<HeldFrame*> deferred_frames_;   // Releasable, but for room among the Translator's copies.
  RingQueue<BarrierWait> barrier_waits_;     // Oldest first.
  MonotonicNs restoration_deadline_ns_ = 0;  // 0 unless the next releasable frame waits for a buffer.
  HintLimiter hint_limiter_;
  std::array<DatagramFlow, 8192> datagram_flows_{};
  const GroupStages stages_ = list_group_stages().front();
  std::array<PacketGroup, 4>
      groups_{};  // By their index in the burst. That many are in the pipeline at a time.
  nat::ClassTimeouts merged_timeouts_{};
  std::array<Ipv6Group, kMaxBurstSize / PacketGroup::kMaxSize> ipv6_groups_{};
};

}  // namespace ftnat::datapath
