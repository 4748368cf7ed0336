#include "bench/traffic/packet_checker.h"

#include "base/clock.h"
#include "bench/traffic/frame_words.h"
#include "port/router.h"

namespace ftnat::bench {
namespace {

// A tag is the thread's index above the low bits of its sequence number.
constexpr unsigned kSequenceBits = 34;
constexpr std::uint64_t kSequenceMask = (std::uint64_t{1} << kSequenceBits) - 1;
constexpr std::size_t kPrefetchDistance = 16;
constexpr std::size_t kEthernetHeaderBytes = 14;

using Block16 [[gnu::vector_size(16)]] = std::uint64_t;
using Block32 [[gnu::vector_size(32)]] = std::uint64_t;
using Block64 [[gnu::vector_size(64)]] = std::uint64_t;

// Whether every byte of `frame` after the first kBuiltBytes is kBufferFillByte. A Block is as wide as a
// vector register: the compiler keeps a wider one in memory.
template <class Block>
[[gnu::always_inline]] inline bool has_intact_fill(Bytes frame) {
  constexpr std::size_t kBlockBytes = sizeof(Block);
  if (frame.size() < kBuiltBytes + sizeof(Block)) {
    return std::ranges::all_of(frame.subspan(kBuiltBytes),
                               [](std::uint8_t byte) { return byte == port::kBufferFillByte; });
  }
  Block difference{};
  const auto add_block = [&](std::size_t offset) __attribute__((always_inline)) {
    Block block;
    std::memcpy(&block, frame.data() + offset, sizeof block);
    difference |= block ^ kFillPattern;
  };
  add_block(kBuiltBytes);
  const std::size_t last_offset = frame.size() - sizeof(Block);
#pragma GCC unroll 4
  for (std::size_t offset = (kBuiltBytes / kBlockBytes + 1) * kBlockBytes; offset < last_offset;
       offset += sizeof(Block))
    add_block(offset);
  add_block(last_offset);
  std::uint64_t bits = 0;
#pragma GCC unroll 8
  for (std::size_t lane = 0; lane < sizeof(Block) / sizeof bits; ++lane) bits |= difference[lane];
  return bits == 0;
}

[[gnu::target("avx512f")]] bool has_intact_fill_avx512(Bytes frame) {
  return has_intact_fill<Block64>(frame);
}
[[gnu::target("avx2")]] bool has_intact_fill_avx2(Bytes frame) { return has_intact_fill<Block32>(frame); }
[[gnu::noinline]] bool has_intact_fill_sse2(Bytes frame) { return has_intact_fill<Block16>(frame); }

bool has_intact_payload(Bytes frame) {
  if (frame.size() <= kBuiltBytes) return true;
  if (__builtin_cpu_supports("avx512f")) return has_intact_fill_avx512(frame);
  return __builtin_cpu_supports("avx2") ? has_intact_fill_avx2(frame) : has_intact_fill_sse2(frame);
}

// Compares the first kBuiltBytes of a frame of at least kMinWireBytes, as far as it has them, with `words`
// and the fill bytes behind them. It takes no branch, and reads kBuiltBytes.
[[gnu::always_inline]] inline bool has_equal_words(Bytes frame, const FrameWords& words) {
  const auto compare_word = [&](std::size_t index, std::uint64_t expected) {
    return __builtin_bswap64(load_unaligned<std::uint64_t>(frame.data() + 8 * index)) ^ expected;
  };
  const auto compare_part = [&](std::size_t index, std::uint64_t expected) {
    const std::size_t missing_bytes = 8 * index + 8 - std::clamp(frame.size(), 8 * index, 8 * index + 8);
    return compare_word(index, expected) >> 4 * missing_bytes >> 4 * missing_bytes;
  };
  static_assert(kMinWireBytes / 8 == 7 && kBuiltBytes == sizeof words + 8);
  std::uint64_t difference = compare_part(7, words[7]) | compare_part(8, kFillPattern);
#pragma GCC unroll 7
  for (std::size_t index = 0; index < 7; ++index) difference |= compare_word(index, words[index]);
  return difference == 0;
}

bool is_awaited(const PacketRecord& record) {
  return !record.is_emitted && !record.was_lost && record.packet_class < PacketClass::kOptional;
}

// In how many subscribers' counters the packet counts if it is emitted.
unsigned count_subscribers(const PacketRecord& record) {
  return 2 - record.is_from_outside - record.is_to_outside;
}

// The same, if the NAT may not filter the packet.
unsigned count_valid_subscribers(const PacketRecord& record) {
  return record.packet_class < PacketClass::kOptional ? count_subscribers(record) : 0;
}

PacketSummary summarize_packet(const PacketRecord& record) {
  return {record.packet_class, record.scheduled_ns,       !record.is_opening,
          record.node,         count_subscribers(record), record.is_opening || record.step != 0};
}

// Behind a gateway, a loss is attributed to the node that gets the packet while all nodes forward.
PacketSummary attribute_loss(PacketSummary summary, const PacketRecord& record,
                             const TrafficOptions& options) {
  if (options.identifies_nodes) return summary;
  port::ForwarderSet forwarders;
  for (NodeIndex node = 0; node < kGroupSize; ++node) forwarders.insert(node);
  const Tuple& tuple = record.spec.tuple;
  summary.node =
      forwarders.select_node(port::hash_addresses(tuple.source_address, tuple.destination_address));
  return summary;
}

}  // namespace

PacketChecker::PacketChecker(Scenario& scenario, std::size_t thread_index, port::NetworkLink& link)
    : scenario_(scenario),
      thread_index_(thread_index),
      link_(link),
      records_(get_packet_record_count(scenario.workload, scenario.options)),
      overdue_records_(records_.size() / 4),
      overdue_sequences_(overdue_records_.size()) {
  records_.prefault();
  overdue_records_.prefault();
  overdue_sequences_.prefault();
}

void PacketChecker::set_period(PeriodRecorder* recorder, MonotonicNs start_ns, MonotonicNs end_ns) {
  recorder_ = recorder;
  period_number_ = period_number_ % UINT8_MAX + 1;
  period_start_ns_ = start_ns;
  period_end_ns_ = end_ns;
}

std::uint64_t PacketChecker::get_tag(std::uint64_t sequence) const {
  return thread_index_ << kSequenceBits | (sequence & kSequenceMask);
}

PacketRecord* PacketChecker::find_record(std::uint64_t sequence) const {
  if (sequence >= next_sequence_) return nullptr;
  if (next_sequence_ - sequence <= records_.size()) return &get_record(sequence);
  const std::size_t capacity = overdue_records_.size();
  std::uint64_t first = overdue_count_ - std::min<std::uint64_t>(overdue_count_, capacity);
  for (std::uint64_t end = overdue_count_; first < end;) {
    const std::uint64_t middle = (first + end) / 2;
    const std::uint64_t found = overdue_sequences_[middle % capacity];
    if (found == sequence) return &overdue_records_[middle % capacity];
    found < sequence ? first = middle + 1 : end = middle;
  }
  return nullptr;
}

bool PacketChecker::send_staged(MonotonicNs now_ns, MonotonicNs max_delay_ns) {
  has_refused_packets_ = false;
  if (staged_.empty()) return false;
  const std::size_t hashed_count = offered_.size();  // Those that the last call kept.
  offered_.resize(staged_.size());
  // Young packets that waited behind old ones would fill the stage.
  const bool can_wait = std::ranges::all_of(
      staged_, [&](const PacketRecord& record) { return now_ns - record.scheduled_ns < optional_delay_ns_; });
  for (std::size_t index = 0; index < staged_.size(); ++index) {
    PacketRecord& record = staged_[index];
    if (index >= hashed_count) {
      const std::uint64_t hash = compute_receive_hash(record.spec, scenario_.workload.hashes_fragment_ports);
      record.queue_index = scale_bits(static_cast<std::uint32_t>(hash), scenario_.queue_count);
      offered_[index].flow_hash = hash >> 32;
    }
    offered_[index].queue_index = record.queue_index;
    offered_[index].can_wait = can_wait;
  }
  link_.acquire(offered_);
  std::size_t kept_count = 0;
  for (std::size_t index = 0; index < staged_.size(); ++index) {
    PacketRecord& record = staged_[index];
    Frame& frame = offered_[index].frame;
    has_refused_packets_ |= frame.data == nullptr;
    if (frame.data == nullptr && (can_wait || now_ns - record.scheduled_ns < max_delay_ns)) {
      if (kept_count != index) staged_[kept_count] = record;
      offered_[kept_count++].flow_hash = offered_[index].flow_hash;  // Only acquire() reads it.
      continue;
    }
    record.node = offered_[index].node;
    if (record.scheduled_ns >= period_start_ns_ && record.scheduled_ns < period_end_ns_) {
      record.period_number = period_number_;
      recorder_->record_offered(record.packet_class, record.scheduled_ns);
      if (frame.data == nullptr) recorder_->record_full_queue();
    }
    if (frame.data != nullptr) {
      write_frame(record, frame);
    } else {
      last_disruption_ns_ = now_ns;
      if (is_awaited(record)) report_loss(record);
    }
  }
  link_.send(offered_);
  const bool has_progressed = kept_count != staged_.size();
  staged_.resize(kept_count);
  offered_.resize(kept_count);

  return has_progressed;
}

void PacketChecker::write_frame(const PacketRecord& staged, Frame& frame) {
  if (next_sequence_ - oldest_sequence_ == records_.size()) retire_oldest_record();
  prefetch_for_write(&get_record(next_sequence_ + kPrefetchDistance));
  PacketRecord& record = get_record(next_sequence_);
  if (!record.is_emitted && record.packet_class != PacketClass::kForbidden &&
      next_sequence_ >= records_.size()) {
    const std::size_t index = overdue_count_++ % overdue_records_.size();
    overdue_records_[index] = record;
    overdue_sequences_[index] = next_sequence_ - records_.size();
  }
  record = staged;
  totals_.unemitted_count += count_valid_subscribers(staged);
  build_frame(staged.spec, get_tag(next_sequence_++), kInitialTtl, frame.data);
  frame.length = staged.spec.get_wire_length();
  frame.side = staged.is_from_outside ? Side::kOutside : Side::kInside;
  if (staged.malformation != 0)
    frame.length = malform_frame(frame.data, frame.length, staged.malformation - 1);
}

void PacketChecker::retire_oldest_record() {
  PacketRecord& record = get_record(oldest_sequence_);
  if (is_awaited(record)) {
    if (!history_.is_overtaken(record.queue_index, oldest_sequence_)) {
      last_disruption_ns_ = std::max(last_disruption_ns_, record.scheduled_ns + kLossTimeoutNs);
    }
    report_loss(record);
  }
  ++oldest_sequence_;
}

void PacketChecker::report_loss(PacketRecord& record) {
  record.was_lost = 1;
  if (record.period_number == period_number_)
    recorder_->record_lost(attribute_loss(summarize_packet(record), record, scenario_.options), 1);
  if (record.connection == nullptr) return;
  prefetch_for_write(record.connection);
  losses_.push_back(record);
}

std::vector<PacketRecord> PacketChecker::take_losses(MonotonicNs now_ns) {
  constexpr std::size_t kMaxRetiredCount = 8 * kBatchSize;
  const std::uint64_t end = std::min(next_sequence_, oldest_sequence_ + kMaxRetiredCount);
  while (oldest_sequence_ < end) {
    const PacketRecord& record = get_record(oldest_sequence_);
    prefetch_for_read(&get_record(oldest_sequence_ + kPrefetchDistance));
    if (is_awaited(record) && now_ns - record.scheduled_ns < kLossTimeoutNs) break;
    retire_oldest_record();
  }
  return std::exchange(losses_, {});
}

// A refused packet never returns, so it occupies the window only for a short time.
bool PacketChecker::has_open_window(MonotonicNs now_ns) {
  constexpr std::uint64_t kWindowSize = 4096;
  constexpr MonotonicNs kRecentNs = 50 * kMillisecondNs;
  window_sequence_ = std::max(window_sequence_, oldest_sequence_);
  for (; window_sequence_ < next_sequence_; ++window_sequence_) {
    const PacketRecord& record = get_record(window_sequence_);
    if (is_awaited(record) && now_ns - record.scheduled_ns < kRecentNs) break;
    window_timeout_count_ += is_awaited(record) ? 1 : 0;
  }
  return staged_.size() < kBatchSize && next_sequence_ - window_sequence_ < kWindowSize &&
         !link_.is_backlogged();
}

// Packets are sent in nearly the order of their scheduled times.
bool PacketChecker::is_settled(MonotonicNs time_ns) const {
  constexpr MonotonicNs kMaxReorderingNs = 100 * kMillisecondNs;
  const auto is_earlier = [&](const PacketRecord& record) { return record.scheduled_ns < time_ns; };
  if (!losses_.empty() || std::ranges::any_of(staged_, is_earlier)) return false;
  return oldest_sequence_ == next_sequence_ ||
         get_record(oldest_sequence_).scheduled_ns - kMaxReorderingNs >= time_ns;
}

std::span<const Delivery> PacketChecker::receive(MonotonicNs now_ns) {
  history_.record_poll(now_ns);
  deliveries_.clear();
  const std::span<const port::EmittedFrame> frames = link_.receive();
  if (!frames.empty()) check_frames(frames, get_monotonic_ns());
  // Relaxed: a hint. The mutex orders the frames.
  if (scenario_.inboxes[thread_index_].has_frames.load(std::memory_order_relaxed)) check_forwarded_frames();
  delivered_count_.add(deliveries_.size());
  return deliveries_;
}

void PacketChecker::check_frames(std::span<const port::EmittedFrame> frames, MonotonicNs now_ns) {
  totals_.checked_packets += frames.size();
  check_silence(frames);
  // The buffer is written again soon.
  for (const port::EmittedFrame& emitted : frames.first(std::min(frames.size(), kPrefetchDistance))) {
    prefetch_for_write(emitted.frame.data);
  }
  for (std::size_t index = 0; index < frames.size(); ++index) {
    if (index + kPrefetchDistance < frames.size())
      prefetch_for_write(frames[index + kPrefetchDistance].frame.data);
    if (index + kPrefetchDistance / 4 < frames.size()) {
      const Frame& next = frames[index + kPrefetchDistance / 4].frame;
      prefetch_for_write(&get_record(read_tag(next.data)));
      prefetch_for_read(next.data + kCacheLineBytes);
      prefetch_for_read(next.data + next.length - 1);  // It may be on the next page.
    }
    const port::EmittedFrame& emitted = frames[index];
    check_frame({emitted.frame.data, emitted.frame.length}, emitted.frame.side, emitted.node, now_ns);
  }
}

// The frames were polled first, so a silence that is still in force had not ended when they were emitted.
void PacketChecker::check_silence(std::span<const port::EmittedFrame> frames) {
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    const std::atomic<MonotonicNs>* variable = scenario_.silence_start_times[node];
    const MonotonicNs start_ns = variable == nullptr ? 0 : variable->load();
    if (start_ns == 0 || start_ns > history_.get_min_emission_ns()) continue;
    for (auto count = std::ranges::count(frames, node, &port::EmittedFrame::node); count != 0; --count) {
      report_violation(Violation::kStaleEpochPackets, [&] {
        return fmt::format("node {} emitted a frame although it cannot have a read lease", node);
      });
    }
  }
}

void PacketChecker::check_forwarded_frames() {
  Inbox& inbox = scenario_.inboxes[thread_index_];
  std::vector<ForwardedFrame> frames;
  {
    const std::lock_guard lock(inbox.mutex);
    frames.swap(inbox.frames);
    inbox.has_frames = false;
  }
  const MonotonicNs now_ns = get_monotonic_ns();
  for (ForwardedFrame& frame : frames) {
    const std::size_t length = frame.bytes.size();
    frame.bytes.resize(std::max(length, kBuiltBytes));
    check_frame(std::span(frame.bytes).first(length), frame.side, frame.node, now_ns);
  }
}

[[gnu::noinline]] void PacketChecker::forward_frame(std::size_t owner, Bytes frame, Side side,
                                                    NodeIndex node) {
  Inbox& inbox = scenario_.inboxes[owner];
  const std::lock_guard lock(inbox.mutex);
  inbox.frames.push_back({{frame.begin(), frame.end()}, side, node});
  inbox.has_frames = true;
}

void PacketChecker::check_frame(MutableBytes frame, Side side, NodeIndex node, MonotonicNs now_ns) {
  const std::uint64_t tag = frame.size() < kEthernetHeaderBytes ? kNoTag : read_tag(frame.data());
  const std::size_t owner = tag >> kSequenceBits;
  if (owner != thread_index_ && owner < scenario_.inboxes.size())
    return forward_frame(owner, frame, side, node);
  const std::uint64_t sequence = next_sequence_ - ((next_sequence_ - tag) & kSequenceMask);
  PacketRecord* found = owner == thread_index_ ? find_record(sequence) : nullptr;
  if (found == nullptr) return check_untagged_frame(frame, side, node, now_ns);

  PacketRecord& record = *found;
  const auto describe = [&] { return to_string(record.spec); };
  if (record.packet_class == PacketClass::kForbidden)
    return report_violation(Violation::kWrongVerdicts, describe);
  if (record.is_emitted) return report_violation(Violation::kDuplicatePackets, describe);
  if (record.period_number == period_number_) {
    PacketSummary summary = summarize_packet(record);
    summary.node = node;
    if (record.was_lost) recorder_->record_lost(attribute_loss(summary, record, scenario_.options), -1);
    recorder_->record_delivered(summary, now_ns, frame.size());
  }
  if (!history_.record_emission(node, record.queue_index, sequence) && scenario_.options.identifies_nodes)
    report_violation(Violation::kLatePackets, describe);
  count_emission(record);
  const bool is_intact = verify_frame(record, sequence, frame, side);
  record.node = node;  // Last, since a read of the other bit fields would wait for this store.
  if (is_intact) {
    if (record.connection != nullptr) prefetch_for_write(record.connection);
    deliveries_.push_back(
        {&record, read_source(frame.data(), record.spec.form, record.expected.source_port), sequence});
  } else if (record.connection != nullptr && !record.was_lost) {
    losses_.push_back(record);  // The receiver discards it.
  }
  record.is_emitted = 1;
}

bool PacketChecker::report_if_overtaken(const Delivery& delivery, std::uint16_t distance) {
  const PacketRecord& record = *delivery.record;
  const auto is_later_emission = [&](std::uint64_t sequence) {
    const PacketRecord& other = get_record(sequence);
    return sequence > delivery.sequence && next_sequence_ - sequence <= records_.size() &&
           other.connection_id == record.connection_id && other.direction == record.direction &&
           other.is_order_checked;
  };
  std::uint64_t later_sequence = delivery.sequence + distance;
  while (later_sequence < next_sequence_ && !is_later_emission(later_sequence)) later_sequence += 1 << 16;
  if (later_sequence >= next_sequence_) return false;

  std::uint64_t& overtaken_sequence =
      overtaken_sequences_[((record.connection_id * 2 + record.direction) * kGroupSize + record.node) %
                           overtaken_sequences_.size()];
  if (is_later_emission(overtaken_sequence)) later_sequence = overtaken_sequence;
  if (scenario_.options.identifies_nodes && get_record(later_sequence).node == record.node) {
    report_violation(Violation::kMisorderedPackets, [&] {
      return fmt::format("node {} emitted {} after a later packet", NodeIndex{record.node},
                         to_string(record.spec));
    });
  } else {
    overtaken_sequence = delivery.sequence;
    if (record.period_number == period_number_) recorder_->record_reordered();
  }
  return true;
}

void PacketChecker::count_emission(const PacketRecord& record) {
  const TrafficCount count{1, record.spec.length - kEthernetHeaderBytes};
  // The receiver of an inbound packet, or else the sender; and then the receiver of a hairpin packet.
  totals_.emitted_traffic.add(select_value(record.is_from_outside, record.expected.destination_address,
                                           record.spec.tuple.source_address),
                              record.is_from_outside, count);
  if (count_subscribers(record) == 2)
    totals_.emitted_traffic.add(record.expected.destination_address, true, count);
  totals_.unemitted_count -= count_valid_subscribers(record);
}

// The newest come first, since the NAT nearly always answers at once.
const PacketRecord* PacketChecker::find_unemitted_segment(const PacketSpec& segment) const {
  const auto find_in_ring = [&](const LargeArray<PacketRecord>& ring,
                                std::uint64_t end) -> const PacketRecord* {
    for (std::uint64_t age = 1; age <= std::min<std::uint64_t>(end, ring.size()); ++age) {
      const PacketRecord& record = ring[(end - age) & (ring.size() - 1)];
      if (!record.is_emitted && record.spec.form == PacketForm::kTcp && record.spec.tuple == segment.tuple &&
          record.spec.acknowledgment == segment.acknowledgment)
        return &record;
    }
    return nullptr;
  };
  const PacketRecord* record = find_in_ring(records_, next_sequence_);
  return record != nullptr ? record : find_in_ring(overdue_records_, overdue_count_);
}

// In a workload the NAT itself sends only the answers to a refused connection, and to a subscriber's segment
// without a connection.
void PacketChecker::check_untagged_frame(Bytes frame, Side side, NodeIndex node, MonotonicNs now_ns) {
  const std::uint32_t first_subscriber = scenario_.options.addresses.first_subscriber.value;
  const auto is_subscriber = [&](std::optional<Ipv4Address> destination) {
    return destination && side == Side::kInside &&
           destination->value - first_subscriber < scenario_.workload.subscriber_count;
  };
  if (const auto segment = parse_empty_reset(frame);
      segment && is_subscriber(segment->tuple.get_source().address)) {
    const std::size_t owner = (segment->tuple.source_address - first_subscriber) % scenario_.inboxes.size();
    if (owner != thread_index_) return forward_frame(owner, frame, side, node);
    if (const PacketRecord* record = find_unemitted_segment(*segment))
      return reset_segments_.push_back(*record);
  }
  if (frame.size() >= kIcmpErrorFrameBytes && is_subscriber(parse_host_unreachable(frame))) {
    last_unreachable_ns_ = now_ns;
    if (recorder_ != nullptr && now_ns >= period_start_ns_) recorder_->record_unreachable(now_ns);
    return;
  }
  report_violation(Violation::kCorruptPackets, [&] {
    return fmt::format("a frame of {} bytes matches no recent packet: {:02x}", frame.size(),
                       fmt::join(frame.first(std::min(frame.size(), kBuiltBytes)), ""));
  });
}

bool PacketChecker::verify_frame(PacketRecord& record, std::uint64_t sequence, MutableBytes frame,
                                 Side side) {
  const auto report_corruption = [&](const auto& describe_problem) {
    report_violation(Violation::kCorruptPackets,
                     [&] { return fmt::format("{}: {}", to_string(record.spec), describe_problem()); });
    std::ranges::fill(frame, port::kBufferFillByte);  // The buffer is used again.
    return false;
  };
  if (frame.size() != record.spec.get_wire_length() || (side == Side::kOutside) != record.is_to_outside) {
    return report_corruption([&] {
      return fmt::format("emitted with {} bytes to the {}", frame.size(),
                         side == Side::kOutside ? "outside" : "inside");
    });
  }
  PacketSpec expected = record.spec;
  expected.tuple = record.expected;
  // The endpoints judge the translated source.
  const bool is_translated = !record.is_from_outside;
  const Endpoint source = read_source(frame.data(), expected.form, expected.tuple.source_port);
  const std::uint32_t pool_offset = source.address.value - scenario_.options.addresses.first_external.value;
  if (select_value(is_translated, pool_offset, 0) >= scenario_.workload.nat.external_address_count)
    return report_corruption([&] { return "emitted from " + to_string(source) + ", outside the pool"; });
  Tuple& tuple = expected.tuple;
  tuple.source_address = select_value(is_translated, source.address.value, tuple.source_address);
  tuple.source_port = select_value(is_translated, source.port, tuple.source_port);
  if (is_fragment(expected.form)) {
    expected.sequence = record.emitted_identification = read_identification(frame.data());
    if (!match_fragment_identification(record, sequence)) {
      return report_corruption([] { return "the other fragment has another IP identification"; });
    }
  }
  if (!has_intact_payload(frame)) {
    return report_corruption([] { return "the payload has changed"; });
  }
  if (expected.form <= PacketForm::kUdp &&
      has_equal_words(frame, compute_frame_words(expected, get_tag(sequence), kInitialTtl - 1))) [[likely]]
    return true;
  std::array<std::uint8_t, kBuiltBytes> header{};
  build_frame(PacketSpec(expected), get_tag(sequence), kInitialTtl - 1, header.data());
  const std::size_t header_bytes = std::min(frame.size(), kBuiltBytes);
  if (!std::equal(frame.data(), frame.data() + header_bytes, header.data())) {
    return report_corruption([&] {
      return fmt::format("emitted {:02x}, expected {:02x}", fmt::join(frame.first(header_bytes), ""),
                         fmt::join(std::span(header).first(header_bytes), ""));
    });
  }
  return true;
}

// The two fragments of a datagram are sent one after the other.
bool PacketChecker::match_fragment_identification(const PacketRecord& record, std::uint64_t sequence) const {
  return std::ranges::none_of(std::array{sequence - 1, sequence + 1}, [&](std::uint64_t other_sequence) {
    const PacketRecord& other = get_record(other_sequence);
    return is_fragment(other.spec.form) && other.is_emitted && other.scheduled_ns == record.scheduled_ns &&
           other.spec.sequence == record.spec.sequence &&
           other.emitted_identification != record.emitted_identification;
  });
}

}  // namespace ftnat::bench
