// What a worker that holds frames, the *holder*, exchanges with a worker of the primary.
//
//   holder --kPackets, kCounts--> its link task --> the primary's link task --> RequestServer --> the log
//   holder <--kAnswers, kEpoch--- its link task <-- the released batches of its own log
//
// A holder on the primary passes its requests straight to its own RequestServer.
#pragma once

#include <vector>

#include "base/tagged_parts.h"
#include "nat/translate/route_request.h"

namespace ftnat::datapath {

// Numbers a holder's packet requests, and separately its counts. It wraps.
using RequestSequence = std::uint32_t;
constexpr bool is_after(RequestSequence left, RequestSequence right) {
  return static_cast<std::int32_t>(left - right) > 0;
}

struct Holder {
  std::uint64_t node_id = 0;  // Random for each run of a node.
  std::uint16_t node = 0;
  std::uint16_t worker = 0;
  std::uint32_t reserved = 0;
};

enum class MessageKind : std::uint16_t {
  kPackets,    // The body is Requests.
  kCounts,     // The body is the entries of a traffic record.
  kFragments,  // The body is nat::FragmentReports, from any node to both others. It has no answer.
  kAnswers,    // The body is Answers.
  kEpoch,      // The body is an EpochNotice.
  // The body is tagged parts about the holder's next message. A primary skips those that it does not know.
  kTaggedParts,
};

enum class MessageTag : std::uint8_t {
  kCountBatch = 1,  // Of kCounts, in a group with NAT64. See datapath/late_count_filter.h.
};

// `body` is that of kTaggedParts.
inline std::optional<BatchIndex> find_count_batch(Bytes body) {
  std::optional<BatchIndex> batch;
  visit_tagged_parts<MessageTag>(body, [&](MessageTag tag, Bytes value) {
    if (tag == MessageTag::kCountBatch && value.size() == sizeof(BatchIndex))
      batch = load_unaligned<BatchIndex>(value.data());
    return true;
  });
  return batch;
}

struct MessageHeader {
  MessageKind kind = MessageKind::kPackets;
  // Of kCounts. Not 0 if an earlier epoch may have logged them in batches that the holder has skipped.
  std::uint16_t may_be_duplicate = 0;
  std::uint32_t body_bytes = 0;
  Epoch epoch = 0;               // Only its primary may run the request.
  std::uint32_t generation = 0;  // Of the kEpoch message that the holder last had.
  // Of kCounts, and of its kTaggedParts. kPackets has the low bits of a group time in milliseconds that is
  // not before the arrival of its packets, or 0 if that is unknown.
  RequestSequence sequence = 0;
  Holder holder;
};

struct Request {
  // With kMayUndoReset, `predicted_slot` and `sequence` are instead the high and the low half of the group
  // time at which the segment passed.
  void set_segment_time(MonotonicNs time_ns) {
    predicted_slot = static_cast<std::uint32_t>(time_ns.get_value() >> 32);
    sequence = static_cast<std::uint32_t>(time_ns.get_value());
  }
  [[nodiscard]] MonotonicNs get_segment_time_ns() const {
    return MonotonicNs{static_cast<std::int64_t>(std::uint64_t{predicted_slot} << 32 | sequence)};
  }

  // A request with RouteRequest::kHasHost is two elements, of which the first has only its host.
  static Request from_host(Ipv6Address host) {
    return {{.input = {std::bit_cast<packet::FlowKey>(host)}, .flags = kIsHost}};
  }
  [[nodiscard]] bool is_host() const { return route_request.has_flag(kIsHost); }
  [[nodiscard]] Ipv6Address get_host() const { return std::bit_cast<Ipv6Address>(route_request.input.key); }
  static constexpr std::uint32_t kIsHost = 1U << 31;

  nat::RouteRequest route_request;
  RequestSequence sequence = 0;
  // Where the holder found the connection. Slots are the same on every node, so it saves the primary a
  // look-up.
  std::uint32_t predicted_slot = nat::kNoSlot;
};
constexpr std::size_t kMaxRequestsPerMessage = 256;

// A part of the answer to a request. Most answers have one.
struct Answer {
  enum class Part : std::uint8_t {
    kNone,
    kOutboundLeg,
    kInboundLeg,
    kIdentification,
    kQuotedIdentification,
    kCounts,
    kRule,
    kHostHigh,  // These two have half of Route::host in `address` and `subscriber`.
    kHostLow,
    kPcp  // The result is in `address`, the epoch in `subscriber` and the lifetime in `value`.
  };
  // The leg of a packet that arrived on `side`, and is no hairpin.
  static Part get_leg_part(Side side) {
    return side == Side::kInside ? Part::kOutboundLeg : Part::kInboundLeg;
  }

  RequestSequence sequence = 0;
  Ipv4Address address;
  std::uint32_t subscriber = 0;
  // A leg's port, an identification, a firewall rule, or with kCounts whether the primary is overloaded.
  std::uint16_t value = 0;
  packet::DropReason drop_reason = packet::DropReason::kNone;
  Part part : 7;
  bool is_last : 1;
};
static_assert(sizeof(Answer) == 16);

// The start of a log record of Answers.
struct AnswerRecordHeader {
  nat::RecordType type = nat::RecordType::kAnswers;
  std::uint8_t word_count = 0;
  std::uint16_t worker = 0;
  std::uint32_t tagged_bytes = 0;  // Tagged parts of this size end the record. A holder skips them likewise.
  std::uint64_t node_id = 0;
};

// The holder has every answer of the earlier epochs, or its link was reset. It repeats its other requests.
struct EpochNotice {
  LogPosition previous_end;  // The released batch before the epoch's first.
  // The node has skipped batches, so it cannot know which counts they had.
  std::uint64_t has_skipped_batches = 0;
};

// Messages in the order of their arrival, in one buffer that is also their format on the wire.
class MessageQueue {
 public:
  struct Message {
    MessageHeader header;
    Bytes body;
  };

  // Takes the first message from `bytes`. Empty if `bytes` has no whole one.
  static std::optional<Message> parse_message(Bytes& bytes) {
    if (bytes.size() < sizeof(MessageHeader)) return std::nullopt;
    const auto header = load_unaligned<MessageHeader>(bytes.data());
    if (bytes.size() - sizeof header < header.body_bytes) return std::nullopt;
    const Bytes body = bytes.subspan(sizeof header, header.body_bytes);
    bytes = bytes.subspan(sizeof header + body.size());
    return Message{header, body};
  }

  void push_message(MessageHeader header, Bytes body) {
    if (first_byte_ > bytes_.size() / 2)
      bytes_.erase(bytes_.begin(),
                   bytes_.begin() + static_cast<std::ptrdiff_t>(std::exchange(first_byte_, 0)));
    header.body_bytes = body.size();
    for (const Bytes part : {get_object_bytes(header), body})
      bytes_.insert(bytes_.end(), part.begin(), part.end());
  }
  // A holder bounds its unanswered counts, but keeps sending hints, and requests in place of expired ones.
  // Those that find the queue full are left to expire too.
  void push_request(const MessageHeader& header, Bytes body) {
    const std::size_t capacity_bytes = is_stalled_ ? std::size_t{128} << 10 : std::size_t{16} << 20;
    if (header.kind != MessageKind::kPackets || get_bytes().size() < capacity_bytes)
      push_message(header, body);
  }
  // While the consumer is stalled, most requests would outlive their frames, so the queue takes few.
  void set_stalled(bool is_stalled) { is_stalled_ = is_stalled; }
  // The queue is not empty. The body is valid until the next push_message().
  [[nodiscard]] Message get_first() const {
    const auto header = load_unaligned<MessageHeader>(&bytes_[first_byte_]);
    return {header, get_bytes().subspan(sizeof header, header.body_bytes)};
  }
  void pop_message() { pop_bytes(sizeof(MessageHeader) + get_first().header.body_bytes); }
  void pop_bytes(std::size_t size_bytes) {
    first_byte_ += size_bytes;
    popped_bytes_ += size_bytes;
  }
  void clear() { pop_bytes(get_bytes().size()); }
  // Since construction.
  [[nodiscard]] std::uint64_t get_popped_bytes() const { return popped_bytes_; }
  [[nodiscard]] Bytes get_bytes() const { return Bytes(bytes_).subspan(first_byte_); }
  [[nodiscard]] bool is_empty() const { return first_byte_ == bytes_.size(); }

 private:
  std::vector<std::uint8_t> bytes_;
  std::size_t first_byte_ = 0;
  std::uint64_t popped_bytes_ = 0;
  bool is_stalled_ = false;
};

// Passes messages from one thread to another. Neither ever waits for the other, and no message is lost.
class Mailbox {
 public:
  // For the sender: the messages that publish_messages() has not passed on yet.
  [[nodiscard]] MessageQueue& get_unpublished() { return unpublished_; }
  // For the sender. Returns false if there are none, or if the receiver has not taken the last ones.
  bool publish_messages() {
    if (unpublished_.is_empty() || has_messages()) return false;
    std::swap(unpublished_, published_);
    has_messages_ = true;
    return true;
  }

  [[nodiscard]] bool has_messages() const { return has_messages_; }
  // For the receiver. Calls visit(message) for each published message, and returns whether there was one.
  template <class Visitor>
  bool take_messages(Visitor visit) {
    if (!has_messages()) return false;
    for (; !published_.is_empty(); published_.pop_message()) visit(published_.get_first());
    has_messages_ = false;
    return true;
  }

 private:
  alignas(kCacheLineBytes) MessageQueue unpublished_;
  // Sequentially consistent: either its writer sees that the other thread sleeps, or that thread sees this.
  alignas(kCacheLineBytes) std::atomic<bool> has_messages_{false};
  MessageQueue published_;  // The receiver's while has_messages_.
};

template <class Value>
Bytes get_array_bytes(std::span<const Value> values) {
  return {reinterpret_cast<const std::uint8_t*>(values.data()), values.size_bytes()};
}

// Calls visit(value) for each whole Value in `bytes`.
template <class Value, class Visitor>
void visit_array(Bytes bytes, Visitor visit) {
  for (; bytes.size() >= sizeof(Value); bytes = bytes.subspan(sizeof(Value)))
    visit(load_unaligned<Value>(bytes.data()));
}

}  // namespace ftnat::datapath
