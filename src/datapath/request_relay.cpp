#include "datapath/request_relay.h"

#include "group/epoch.h"
#include "group/messages.h"

namespace ftnat::datapath {
namespace {

// For a worker that is stalled. The holders repeat what is discarded.
constexpr std::size_t kMaxInboxBytes = std::size_t{64} << 20;
// Acknowledgements share the connection, and must not wait behind more.
constexpr std::size_t kMaxSendBytes = std::size_t{128} << 10;

// Each restart of a peer adds its holders.
constexpr std::size_t kMaxHolderCount = 4096;

void raise_sequence(auto& sequences, std::pair<std::uint64_t, std::uint16_t> holder,
                    RequestSequence sequence) {
  RequestSequence& last_sequence = sequences.try_emplace(holder, sequence).first->second;
  if (is_after(sequence, last_sequence)) last_sequence = sequence;
}

bool is_valid_request(NodeIndex peer, const MessageHeader& header) {
  if (header.kind == MessageKind::kTaggedParts) return header.holder.node == peer;
  const std::size_t max_bytes = header.kind == MessageKind::kPackets
                                    ? kMaxRequestsPerMessage * sizeof(Request)
                                    : nat::kMaxTrafficEntryCount * nat::kTrafficEntryBytes;
  return header.kind <= MessageKind::kCounts && header.holder.node == peer && header.body_bytes <= max_bytes;
}

}  // namespace

RequestRelay::RequestRelay(const WorkerEnvironment& environment, WorkerPool& workers,
                           const log::BatchLog& log)
    : self_(environment.self),
      permission_(environment.permission),
      network_(environment.network),
      workers_(workers),
      log_(log),
      read_batch_(log.get_position().batch),
      released_position_(log.get_position()),
      last_unread_epoch_(log.get_position().epoch) {}

bool RequestRelay::relay_messages(BatchIndex released_batch) {
  release_answers(released_batch);
  const LogPosition released_position{released_position_.epoch, released_batch};
  // Before the workers get the reports.
  workers_.get_link_feedback().set_reported_batch(
      reported_position_ > released_position ? reported_position_.batch : 0);
  bool has_relayed = false;
  for (std::size_t index = 0; index < workers_.get_worker_count(); ++index) {
    Worker& worker = workers_.get_worker(index);
    has_relayed |= publish_inbox(index);
    worker.get_outbox().take_messages([this](const MessageQueue::Message& message) {
      if (message.header.kind == MessageKind::kFragments) {
        for (auto& [peer, reports] : unsent_reports_)
          reports.insert(reports.end(), message.body.begin(), message.body.end());
      } else if (message.header.generation == generation_) {
        unsent_requests_.push_request(add_epoch_distance(message.header), message.body);
      }
    });
  }
  send_reports(std::max(released_position, reported_position_));  // A report may repeat a peer's route.
  return send_requests() || has_relayed;
}

// A worker that has something to repeat in a new epoch sleeps only briefly. Waking all the others would delay
// the acknowledgement of the epoch's first batch by about 20 us each.
bool RequestRelay::publish_inbox(std::size_t index) {
  Worker& worker = workers_.get_worker(index);
  MessageQueue& messages = get_inbox(index);
  if (messages.is_empty()) return false;
  const bool has_only_notice = messages.get_first().header.kind == MessageKind::kEpoch &&
                               messages.get_bytes().size() == sizeof(MessageHeader) + sizeof(EpochNotice);
  const bool has_published = worker.get_inbox().publish_messages();
  // Other messages may wait for the worker to take a notice.
  if (!has_only_notice) worker.wake_if_asleep();
  return has_published;
}

void RequestRelay::send_reports(LogPosition released_position) {
  for (auto& [peer, reports] : unsent_reports_) {
    if (reports.empty()) continue;
    const std::size_t report_bytes = reports.size();
    const Bytes trailer = get_object_bytes(released_position);
    reports.insert(reports.end(), trailer.begin(), trailer.end());
    const bool is_sent = network_.send_message(peer, get_object_bytes(group::FragmentsHeader()), reports);
    reports.resize(is_sent || report_bytes > kMaxSendBytes ? 0 : report_bytes);
  }
}

void RequestRelay::handle_fragment_reports(NodeIndex peer, Bytes reports) {
  if (reports.size() % sizeof(nat::FragmentReport) == sizeof(LogPosition)) {
    reported_position_ =
        std::max(reported_position_, load_unaligned<LogPosition>(reports.last(sizeof(LogPosition)).data()));
    reports = reports.first(reports.size() - sizeof(LogPosition));
  }
  MessageQueue& inbox = get_inbox(report_message_count_++ % workers_.get_worker_count());
  if (inbox.get_bytes().size() + reports.size() <= FragmentExchange::kMaxQueueBytes) {
    inbox.push_message(
        {.kind = MessageKind::kFragments, .holder = {.node = static_cast<std::uint16_t>(peer)}}, reports);
  }
}

bool RequestRelay::send_requests() {
  if (unsent_requests_.is_empty()) return false;
  const Bytes bytes = unsent_requests_.get_bytes();
  Bytes rest = bytes;
  while (bytes.size() - rest.size() < kMaxSendBytes && MessageQueue::parse_message(rest)) {
  }
  const Bytes messages = bytes.first(bytes.size() - rest.size());
  if (!network_.send_message(group::get_epoch_owner(epoch_), get_object_bytes(group::RequestsHeader()),
                             messages))
    return false;
  unsent_requests_.pop_bytes(messages.size());
  return true;
}

void RequestRelay::read_answers(BatchIndex committed_batch) {
  if (const Epoch epoch = permission_.get_writable_epoch(); epoch != 0) written_epoch_ = epoch;
  while (read_batch_ < committed_batch) {
    const log::BatchView batch = log_.get_batch(++read_batch_);
    const LogPosition position = batch.get_header().position;
    if (position.epoch != read_epoch_) {
      for (const auto& [holder, sequence] : std::exchange(received_sequences_, {}))
        raise_sequence(count_sequences_, holder, sequence);
      if (count_sequences_.size() > kMaxHolderCount) {
        count_sequences_.clear();
        last_unread_epoch_ = read_epoch_;
      }
    }
    read_epoch_ = position.epoch;
    // Within an epoch, a batch without answers needs no entry once it has a successor.
    if (unreleased_batches_.size() >= 2 && unreleased_batches_.back().message_count == 0 &&
        unreleased_batches_.rbegin()[1].position.epoch == position.epoch)
      unreleased_batches_.pop_back();
    CommittedBatch& committed = unreleased_batches_.emplace_back(CommittedBatch{position});
    // An earlier incarnation's epochs have this node's index too, but received_sequences_ lacks their counts.
    if (position.epoch == written_epoch_) continue;
    batch.visit_segments([&](Bytes segment) {
      log::visit_records(segment, [&](std::uint8_t type, Bytes record) {
        if (type == static_cast<std::uint8_t>(nat::RecordType::kAnswers))
          read_answer_record(record, committed);
      });
    });
  }
}

void RequestRelay::read_answer_record(Bytes record, CommittedBatch& committed) {
  if (record.size() < sizeof(AnswerRecordHeader)) return;
  const auto header = load_unaligned<AnswerRecordHeader>(record.data());
  if (header.tagged_bytes > record.size() - sizeof header) return;
  record = record.first(record.size() - header.tagged_bytes);
  if (record.size() == sizeof header + sizeof(Answer)) {
    if (const auto answer = load_unaligned<Answer>(&record[sizeof header]);
        answer.part == Answer::Part::kCounts)
      raise_sequence(count_sequences_, {header.node_id, header.worker}, answer.sequence);
  }
  if (header.node_id != workers_.get_node_id() || header.worker >= workers_.get_worker_count()) return;
  unreleased_answers_.push_message({.kind = MessageKind::kAnswers, .holder = {.worker = header.worker}},
                                   record.subspan(sizeof header));
  ++committed.message_count;
}

void RequestRelay::release_answers(BatchIndex released_batch) {
  for (; !unreleased_batches_.empty() && unreleased_batches_.front().position.batch <= released_batch;
       unreleased_batches_.pop_front()) {
    const auto [position, message_count] = unreleased_batches_.front();
    if (position.epoch != epoch_) restart_requests(position.epoch);
    released_position_ = position;
    for (std::size_t index = 0; index < message_count; ++index, unreleased_answers_.pop_message()) {
      const auto [header, body] = unreleased_answers_.get_first();
      get_inbox(header.holder.worker).push_message(header, body);
    }
  }
}

void RequestRelay::restart_requests(Epoch epoch) {
  epoch_ = epoch;
  ++generation_;
  unsent_requests_.clear();
  const EpochNotice notice{.previous_end = released_position_, .has_skipped_batches = epoch == 0};
  for (std::size_t worker = 0; worker < workers_.get_worker_count(); ++worker) {
    get_inbox(worker).push_message({.kind = MessageKind::kEpoch, .epoch = epoch_, .generation = generation_},
                                   get_object_bytes(notice));
  }
}

bool RequestRelay::are_counts_new(const MessageHeader& header) const {
  if (header.epoch != read_epoch_) return false;
  const auto entry = count_sequences_.find({header.holder.node_id, header.holder.worker});
  if (entry != count_sequences_.end()) return is_after(header.sequence, entry->second);
  return header.may_be_duplicate != UINT16_MAX && header.epoch > last_unread_epoch_ + header.may_be_duplicate;
}

MessageHeader RequestRelay::add_epoch_distance(MessageHeader header) const {
  if (header.may_be_duplicate == 0) return header;
  const std::uint64_t distance = header.epoch.get_value() - first_skipped_epoch_.get_value();
  header.may_be_duplicate = std::clamp<std::uint64_t>(distance, 1, UINT16_MAX);
  return header;
}

void RequestRelay::handle_requests(NodeIndex peer, Bytes messages) {
  while (!messages.empty() && !discards_requests_[peer]) {
    const auto message = MessageQueue::parse_message(messages);
    if (message && message->header.kind == MessageKind::kTaggedParts && !find_count_batch(message->body))
      continue;
    MessageQueue& inbox =
        get_inbox(message ? message->header.holder.worker % workers_.get_worker_count() : 0);
    if (message && is_valid_request(peer, message->header) && inbox.get_bytes().size() < kMaxInboxBytes) {
      const bool has_new_body = message->header.may_be_duplicate == 0 || are_counts_new(message->header);
      // A late message of an epoch before skipped batches says nothing about those.
      if (const MessageHeader& header = message->header;
          header.kind == MessageKind::kCounts && has_new_body && header.epoch > last_unread_epoch_)
        raise_sequence(received_sequences_, {header.holder.node_id, header.holder.worker}, header.sequence);
      inbox.push_message(message->header, has_new_body ? message->body : Bytes());
    } else {
      discards_requests_[peer] = true;
      network_.reset_connection(peer);
    }
  }
}

void RequestRelay::handle_connection_reset(NodeIndex peer) {
  discards_requests_[peer] = false;
  if (epoch_ != 0 && peer == group::get_epoch_owner(epoch_)) restart_requests(epoch_);
}

// The workers send nothing in epoch 0, and keep their counts for the next.
void RequestRelay::skip_to_log_end() {
  if (first_skipped_epoch_ == 0) first_skipped_epoch_ = epoch_;
  restart_requests(0);
  count_sequences_.clear();
  received_sequences_.clear();
  last_unread_epoch_ = log_.get_position().epoch;
  unreleased_batches_.clear();
  unreleased_answers_.clear();
  released_position_ = log_.get_position();
  read_batch_ = released_position_.batch;
}

}  // namespace ftnat::datapath
