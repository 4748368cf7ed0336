// A holder's end of its requests (datapath/messages.h): numbers them, keeps them until their answers are
// released, and repeats them to each new primary.
#pragma once

#include "datapath/count_totals.h"
#include "datapath/hold_queue.h"

namespace ftnat::datapath {

class RequestClient {
 public:
  // Requests go to own_server while this node is the primary, and to `outbox` otherwise.
  // With waits_for_counts, the caller drops the packets that it counts while has_too_many_counts().
  RequestClient(Holder holder, HoldQueue& held_frames, MessageQueue& own_server, MessageQueue& outbox,
                bool waits_for_counts = false);

  // Precedes the requests of a burst. now_ms is not before the group clock.
  void set_arrival_time(GroupTimeMs now_ms) { last_arrival_ms_ = now_ms; }
  // `held` is decided when its request has been answered, or has expired.
  void add_request(HeldFrame& held) { add_request(held, held.packet.flow); }
  // The same, faster if the caller has just copied `input` to the packet of a plain frame.
  [[gnu::always_inline]] void add_request(HeldFrame& held, const packet::FlowInput& input) {
    const RequestSequence sequence = first_request_sequence_ + requests_.size();
    held.has_request = true;
    requests_.push_back(&held);
    queue_request(held, input, sequence);
  }
  // A hint has no number and no answer, and is not repeated.
  void add_hint(const packet::FlowInput& input, std::uint32_t predicted_slot) {
    append_request() = {.route_request = {.input = input, .flags = nat::RouteRequest::kIsHint},
                        .predicted_slot = predicted_slot};
  }
  // The same for a report of the SegmentVerifier.
  void add_emitted_segment(const packet::FlowInput& input, MonotonicNs group_time_ns) {
    Request request{{.input = input, .flags = nat::RouteRequest::kIsHint | nat::RouteRequest::kMayUndoReset}};
    request.set_segment_time(group_time_ns);
    append_request() = request;
  }
  // The count batch (datapath/late_count_filter.h) of the next counts, which was read before now_ns.
  void set_count_batch(BatchIndex batch, MonotonicNs now_ns) {
    if (now_ns >= next_counts_ns_ && !open_counts_.is_empty()) send_counts(now_ns);
    count_batch_ = batch;
  }
  // Each Count has `counter` and ip_length.
  template <class Count>
  void add_counts(std::span<const Count> counts, MonotonicNs now_ns) {
    while (!counts.empty()) {
      if (open_counts_.is_full()) send_counts(now_ns);
      counts = counts.subspan(open_counts_.add_entries(counts));
    }
  }
  // Sends the requests that were added, and the counts once a millisecond.
  void send_requests(MonotonicNs now_ns);
  // Sends the counts that were added, and returns their sequence number.
  RequestSequence send_counts(MonotonicNs now_ns);

  // `answers` is an array of released Answers.
  void handle_answers(Bytes answers);
  // The counts before first_valid_sequence, if it is set, are of dropped frames. They are repeated without
  // their entries, so they stay only if the log has them already.
  void handle_epoch(const MessageHeader& header, const EpochNotice& notice,
                    std::optional<RequestSequence> first_valid_sequence = std::nullopt);
  // Refuses the unanswered frames that arrived before min_arrival_ns.
  void expire_requests(MonotonicNs min_arrival_ns);

  [[nodiscard]] RequestSequence get_next_count_sequence() const {
    return first_count_sequence_ + count_times_ns_.size();
  }
  [[nodiscard]] bool are_counts_answered(RequestSequence sequence) const {
    return is_after(first_count_sequence_, sequence);
  }
  // Changes whenever sent hints may have been lost.
  [[nodiscard]] std::uint32_t get_generation() const { return header_.generation; }
  [[nodiscard]] bool has_counts() const {
    return !open_counts_.is_empty() || !count_times_ns_.empty() || excess_counts_;
  }
  [[nodiscard]] bool has_request_before(MonotonicNs arrival_ns) const {
    return !requests_.empty() && requests_.front()->arrival_ns < arrival_ns;
  }
  // It stays true for a while, or a flood would resume as soon as dropping it had ended the overload.
  [[nodiscard]] bool is_primary_overloaded(MonotonicNs now_ns) const {
    return now_ns < primary_overload_end_ns_;
  }
  // Further counts are not sent for now, since the primary has answered none for seconds.
  [[nodiscard]] bool has_too_many_counts() const { return get_unanswered_count_bytes() > kMaxCountBytes; }
  // How long the primary has left a request unanswered. Only counts tell that, since a packet's request may
  // wait for the disks. While packets wait, counts are sent even if there are none.
  [[nodiscard]] MonotonicNs get_delay_ns(MonotonicNs now_ns) const {
    return count_times_ns_.size() <= skipped_message_count_
               ? 0
               : now_ns - count_times_ns_[skipped_message_count_];
  }

 private:
  static constexpr std::size_t kMaxCountBytes = std::size_t{32} << 20;

  [[nodiscard]] std::size_t get_unanswered_count_bytes() const { return sent_counts_.get_bytes().size(); }
  Request& append_request() {
    if (unsent_count_ == kMaxRequestsPerMessage) [[unlikely]]
      send_packets();
    return unsent_requests_[unsent_count_++];
  }
  // `input` is that of the frame's packet.
  [[gnu::always_inline]] void queue_request(const HeldFrame& held, const packet::FlowInput& input,
                                            RequestSequence sequence) {
    const bool is_plain = held.is_plain;
    if (((is_plain ? held.plain_flags : held.request.flags) & nat::RouteRequest::kHasHost) != 0) [[unlikely]]
      queue_host(held.host);
    Request& request = append_request();
    if (is_plain) {
      request.route_request.input = input;
      request.route_request.label = {};
      request.route_request.flags = held.plain_flags;
    } else {
      request.route_request = held.request;
    }
    request.sequence = sequence;
    request.predicted_slot = held.predicted_slot;
  }
  // Leaves room for its request in the same message.
  void queue_host(Ipv6Address host);
  void handle_counts_answer(const Answer& answer);
  // Returns whether `answer` is the last part.
  static bool add_answer_part(const Answer& answer, HeldFrame& held);
  void send_packets();
  void send_excess_counts(MonotonicNs now_ns);
  // Keeps the counts until they are answered, and sends them.
  void queue_counts(Bytes entries, BatchIndex count_batch, MonotonicNs now_ns);
  void send_count_message(RequestSequence sequence, Bytes entries);
  void send_message(MessageKind kind, RequestSequence sequence, Bytes body);
  void pop_answered_requests();

  HoldQueue& held_frames_;
  MessageQueue& own_server_;
  MessageQueue& outbox_;
  const bool waits_for_counts_;
  MessageHeader header_;  // Of the next message. Its epoch is 0 until the node has read a released batch.

  std::array<Request, kMaxRequestsPerMessage> unsent_requests_;
  std::size_t unsent_count_ = 0;
  GroupTimeMs last_arrival_ms_ = 0;
  RingQueue<HeldFrame*> requests_;  // From first_request_sequence_ on. Null once answered.
  RequestSequence first_request_sequence_ = 0;

  nat::TrafficRecord open_counts_;
  BatchIndex count_batch_ = 0;                // Of open_counts_. 0 if none is sent.
  std::vector<std::uint8_t> tagged_parts_;    // Only for send_count_message().
  std::optional<CountTotals> excess_counts_;  // Never empty.
  MonotonicNs next_excess_ns_ = 0;
  MonotonicNs next_counts_ns_ = 0;
  MonotonicNs primary_overload_end_ns_ = 0;
  MessageQueue sent_counts_;                // From first_count_sequence_ on. They are answered in order.
  std::deque<MonotonicNs> count_times_ns_;  // When each of them was first sent.
  std::deque<BatchIndex> count_batches_;    // Of each of them.
  RequestSequence first_count_sequence_ = 0;
  // The first so many of them were unanswered when the node skipped batches.
  std::size_t skipped_message_count_ = 0;
  // The only epoch that may have logged those, or 0 if several may have. Its RequestServer knows which it
  // has.
  Epoch skipped_epoch_ = 0;
};

}  // namespace ftnat::datapath
