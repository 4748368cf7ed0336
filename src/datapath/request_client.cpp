#include "datapath/request_client.h"

#include "group/epoch.h"

namespace ftnat::datapath {

RequestClient::RequestClient(Holder holder, HoldQueue& held_frames, MessageQueue& own_server,
                             MessageQueue& outbox, bool waits_for_counts)
    : held_frames_(held_frames),
      own_server_(own_server),
      outbox_(outbox),
      waits_for_counts_(waits_for_counts),
      header_{.holder = holder} {}

void RequestClient::send_requests(MonotonicNs now_ns) {
  send_packets();
  if (excess_counts_ && now_ns >= next_excess_ns_) send_excess_counts(now_ns);
  const bool needs_probe = !requests_.empty() && count_times_ns_.empty();
  if (now_ns >= next_counts_ns_ && (!open_counts_.is_empty() || needs_probe)) send_counts(now_ns);
}

// Up to 8 MB/s, and only while the primary keeps up, so that they delay no request.
void RequestClient::send_excess_counts(MonotonicNs now_ns) {
  constexpr int kMessagesPerMs = 4;
  next_excess_ns_ = now_ns + kMillisecondNs;
  if (get_unanswered_count_bytes() > kMaxCountBytes / 8) return;
  for (int count = 0; count < kMessagesPerMs && excess_counts_; ++count) {
    nat::TrafficRecord record;
    const BatchIndex count_batch = excess_counts_->fill_record(record);
    if (excess_counts_->is_empty()) excess_counts_.reset();
    queue_counts(record.get_entries(), count_batch, now_ns);
  }
}

void RequestClient::queue_host(Ipv6Address host) {
  if (unsent_count_ + 2 > kMaxRequestsPerMessage) send_packets();
  append_request() = Request::from_host(host);
}

void RequestClient::send_packets() {
  if (unsent_count_ == 0) return;
  send_message(MessageKind::kPackets, static_cast<std::uint32_t>(last_arrival_ms_.get_value()),
               get_array_bytes<Request>(std::span(unsent_requests_).first(unsent_count_)));
  unsent_count_ = 0;
}

RequestSequence RequestClient::send_counts(MonotonicNs now_ns) {
  const RequestSequence sequence = get_next_count_sequence();
  if (!has_too_many_counts()) {
    queue_counts(open_counts_.get_entries(), count_batch_, now_ns);
  } else if (!waits_for_counts_ && !open_counts_.is_empty()) {
    if (!excess_counts_) excess_counts_.emplace();
    excess_counts_->add_record(open_counts_, count_batch_);
  }
  open_counts_.clear();
  next_counts_ns_ = (now_ns / kMillisecondNs + 1) * kMillisecondNs;  // All workers' counts share a batch.
  return sequence;
}

void RequestClient::queue_counts(Bytes entries, BatchIndex count_batch, MonotonicNs now_ns) {
  const RequestSequence sequence = get_next_count_sequence();
  sent_counts_.push_message({.sequence = sequence}, entries);
  count_times_ns_.push_back(now_ns);
  count_batches_.push_back(count_batch);
  send_count_message(sequence, entries);
}

void RequestClient::send_count_message(RequestSequence sequence, Bytes entries) {
  if (const BatchIndex batch = count_batches_[sequence - first_count_sequence_];
      batch != 0 && !entries.empty()) {
    tagged_parts_.clear();
    append_tagged_part(tagged_parts_, MessageTag::kCountBatch, get_object_bytes(batch));
    send_message(MessageKind::kTaggedParts, sequence, tagged_parts_);
  }
  send_message(MessageKind::kCounts, sequence, entries);
}

void RequestClient::send_message(MessageKind kind, RequestSequence sequence, Bytes body) {
  if (header_.epoch == 0) return;
  header_.kind = kind;
  header_.sequence = sequence;
  header_.may_be_duplicate = kind == MessageKind::kCounts && header_.epoch != skipped_epoch_ &&
                             sequence - first_count_sequence_ < skipped_message_count_;
  if (group::get_epoch_owner(header_.epoch) != header_.holder.node)
    return outbox_.push_request(header_, body);
  own_server_.push_request(header_, header_.may_be_duplicate != 0 ? Bytes() : body);
}

void RequestClient::handle_answers(Bytes answers) {
  constexpr std::size_t kPrefetchDistance = 8;  // Answers mostly come in the order of their requests.
  visit_array<Answer>(answers, [this](const Answer& answer) {
    if (answer.part == Answer::Part::kCounts) return handle_counts_answer(answer);
    const RequestSequence index = answer.sequence - first_request_sequence_;
    if (index >= requests_.size()) return;  // It has expired.
    // Beyond the end it is an earlier frame, which stays allocated.
    if (const HeldFrame* later = requests_[index + kPrefetchDistance]) later->prefetch_lines();
    HeldFrame* const held = requests_[index];
    if (held == nullptr) return;
    if (held->is_plain && answer.is_last && answer.drop_reason == packet::DropReason::kNone &&
        answer.part == Answer::get_leg_part(held->frame.side)) [[likely]] {
      held->leg = {{answer.address, answer.value}, answer.subscriber};
    } else if (!add_answer_part(answer, *held)) {
      return;
    }
    requests_[index] = nullptr;
    held_frames_.mark_decided(*held);
  });
  pop_answered_requests();
}

[[gnu::noinline]] void RequestClient::handle_counts_answer(const Answer& answer) {
  for (; !count_times_ns_.empty() && !are_counts_answered(answer.sequence); ++first_count_sequence_) {
    if (answer.value != 0) primary_overload_end_ns_ = count_times_ns_.front() + kSecondNs;
    sent_counts_.pop_message();
    count_times_ns_.pop_front();
    count_batches_.pop_front();
    if (skipped_message_count_ > 0) --skipped_message_count_;
  }
}

[[gnu::noinline]] bool RequestClient::add_answer_part(const Answer& answer, HeldFrame& held) {
  held.expand();
  nat::Route& route = held.route;
  const nat::Route::Leg leg{{answer.address, answer.value}, answer.subscriber};
  if (answer.part == Answer::Part::kOutboundLeg) route.outbound = leg;
  if (answer.part == Answer::Part::kInboundLeg) route.inbound = leg;
  if (answer.part == Answer::Part::kIdentification) route.identification = answer.value;
  if (answer.part == Answer::Part::kQuotedIdentification) route.quoted_identification = answer.value;
  if (answer.part == Answer::Part::kRule) route.rule = answer.value;
  if (answer.part == Answer::Part::kPcp)
    route.pcp = {answer.subscriber, answer.value, static_cast<packet::PcpResult>(answer.address.value)};
  const std::uint64_t host_bits = std::uint64_t{answer.address.value} << 32 | answer.subscriber;
  if (answer.part == Answer::Part::kHostHigh) route.host.high = host_bits;
  if (answer.part == Answer::Part::kHostLow) route.host.low = host_bits;
  if (!answer.is_last) return false;
  const bool has_known_reason = static_cast<std::size_t>(answer.drop_reason) < packet::kDropReasonCount;
  route.drop_reason = has_known_reason ? answer.drop_reason : packet::DropReason::kMalformed;
  return true;
}

void RequestClient::pop_answered_requests() {
  for (; !requests_.empty() && requests_.front() == nullptr; ++first_request_sequence_) requests_.pop_front();
}

void RequestClient::handle_epoch(const MessageHeader& header, const EpochNotice& notice,
                                 std::optional<RequestSequence> first_valid_sequence) {
  if (notice.has_skipped_batches != 0 && header_.epoch != 0 && !count_times_ns_.empty()) {
    skipped_epoch_ = skipped_message_count_ == 0 || skipped_epoch_ == header_.epoch ? header_.epoch : 0;
    // A RequestServer ignores what it has answered already. Its answer to this message covers those too.
    const RequestSequence sequence = get_next_count_sequence();
    sent_counts_.push_message({.sequence = sequence}, {});
    count_times_ns_.push_back(count_times_ns_.back());
    count_batches_.emplace_back();
    skipped_message_count_ = count_times_ns_.size();
  }
  header_.epoch = header.epoch;
  header_.generation = header.generation;
  unsent_count_ = 0;
  for (std::size_t index = 0; index < requests_.size(); ++index) {
    if (const HeldFrame* held = requests_[index])
      queue_request(*held, held->packet.flow, first_request_sequence_ + index);
  }
  send_packets();
  Bytes counts = sent_counts_.get_bytes();
  while (const auto message = MessageQueue::parse_message(counts)) {
    const RequestSequence sequence = message->header.sequence;
    const bool is_valid = !is_after(first_valid_sequence.value_or(sequence), sequence);
    send_count_message(sequence, is_valid ? message->body : Bytes());
  }
}

void RequestClient::expire_requests(MonotonicNs min_arrival_ns) {
  while (has_request_before(min_arrival_ns)) {
    held_frames_.refuse_frame(*std::exchange(requests_.front(), nullptr), packet::DropReason::kHoldTimeout);
    pop_answered_requests();
  }
}

}  // namespace ftnat::datapath
