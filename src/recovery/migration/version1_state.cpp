#include "recovery/migration/version1_state.h"

#include <xxhash.h>

#include <algorithm>
#include <future>
#include <numeric>
#include <utility>

namespace ftnat::recovery::version1 {
namespace {

constexpr std::size_t kWordBytes = 8;
// Each round indexes the connections of its subscribers again, so rounds are long: 512 MiB.
constexpr std::size_t kRoundRecordCount = std::size_t{1} << 23;

// Removes size_bytes from the front of `bytes` and returns them.
Bytes take_bytes(Bytes& bytes, std::size_t size_bytes) {
  check_data(size_bytes <= bytes.size(), "a length exceeds its container");
  return std::exchange(bytes, bytes.subspan(size_bytes)).first(size_bytes);
}

template <class Value>
Value take_value(Bytes& bytes) {
  return load_unaligned<Value>(take_bytes(bytes, sizeof(Value)).data());
}

template <class Row>
Row& get_row(std::vector<Row>& table, std::size_t index) {
  check_data(index < table.size(), "an index exceeds its table");
  return table[index];
}

// The log on disk has no traffic counts and no notices.
void decode_records(Bytes body, std::vector<Record>& records) {
  while (!body.empty()) {
    const auto segment_header = take_value<std::array<std::uint32_t, 2>>(body);  // Its size and its stream.
    for (Bytes segment = take_bytes(body, segment_header[0]); !segment.empty();) {
      check_data(segment.size() >= kWordBytes && (segment[1] == 6 || segment[1] == 8), "invalid record size");
      const Bytes bytes = take_bytes(segment, segment[1] * kWordBytes);
      Record& record = records.emplace_back();
      std::memcpy(&record, bytes.data(), bytes.size());
      check_data(record.type >= Record::kPacket && record.type <= Record::kBlockRelease && record.side <= 1,
                 "invalid record type or side");
    }
  }
}

}  // namespace

std::uint64_t Layout::compute_hash() const {
  auto prefixes = inside_prefixes;
  std::ranges::sort(prefixes);
  std::vector<std::uint32_t> words{block_size};
  for (const Ipv4Prefix& prefix : prefixes) words.insert(words.end(), {prefix.address.value, prefix.length});
  return XXH3_64bits(words.data(), words.size() * sizeof words[0]);
}

std::optional<UnitHeader> parse_unit(Bytes bytes) {
  if (bytes.size() < sizeof(UnitHeader)) return std::nullopt;
  const auto header = load_unaligned<UnitHeader>(bytes.data());
  if (header.size_bytes < sizeof header || header.size_bytes > bytes.size()) return std::nullopt;
  const Bytes covered = bytes.first(header.size_bytes).subspan(sizeof header.checksum);
  return header.checksum == XXH3_64bits(covered.data(), covered.size()) ? std::optional(header)
                                                                        : std::nullopt;
}

std::optional<Bytes> parse_chunk(Bytes bytes, std::uint16_t kind, std::uint64_t index) {
  const auto header = parse_unit(bytes);
  if (!header || header->version != kVersion || header->kind != kind ||
      header->size_bytes < sizeof(ChunkHeader) || load_unaligned<ChunkHeader>(bytes.data()).index != index) {
    return std::nullopt;
  }
  return bytes.first(header->size_bytes).subspan(sizeof(ChunkHeader));
}

std::optional<SnapshotInfo> parse_snapshot_info(Bytes bytes) {
  auto payload = parse_chunk(bytes, ChunkHeader::kStart, 0);
  if (!payload || payload->size() < sizeof(SnapshotInfo)) return std::nullopt;
  return take_value<SnapshotInfo>(*payload);
}

State::State(const Layout& layout, std::size_t thread_count)
    : block_size_(layout.block_size), thread_count_(thread_count) {
  std::size_t subscriber_count = 0;
  for (const Ipv4Prefix& prefix : layout.inside_prefixes) subscriber_count += prefix.get_address_count();
  rows_.subscribers.resize(subscriber_count);
  rows_.counters.resize(kRuleCounterCount + 2 * subscriber_count);
}

void State::install_policy(Bytes bytes) {
  auto policy = std::make_unique<Policy>(bytes, block_size_);
  const std::vector<std::uint32_t>& addresses = policy->get_addresses();
  check_data(!rows_.policy || std::ranges::mismatch(rows_.policy->get_addresses(), addresses).in1 ==
                                  rows_.policy->get_addresses().end(),
             "a policy renumbers the external addresses");
  rows_.address_sequences.resize(addresses.size());
  rows_.blocks.resize(addresses.size() * policy->get_blocks_per_address());
  rows_.policy = std::move(policy);
}

void State::load_snapshot(Bytes file) {
  std::uint64_t index = 0;
  const auto take_chunk = [&](std::uint16_t kind) {
    const auto payload = parse_chunk(file, kind, index);
    if (!payload) throw DataError("snapshot chunk " + std::to_string(index) + " is missing or corrupt");
    file = file.subspan(sizeof(ChunkHeader) + payload->size());
    ++index;
    return *payload;
  };
  Bytes start = take_chunk(ChunkHeader::kStart);
  const SnapshotInfo& info = rows_.info = take_value<SnapshotInfo>(start);
  check_data(info.batch != 0 && info.batch < (std::uint64_t{1} << 46) - 1 &&
                 info.policy_batch <= info.batch &&
                 info.connection_end_slot <= std::uint64_t{info.max_connections} * 3 + 128,
             "invalid snapshot position or size");
  install_policy(start);
  std::fill_n(rows_.counters.begin(), kRuleCounterCount, CounterRow{});  // Zero counters are not stored.
  connection_slots_.resize(std::max<std::size_t>(connection_slots_.size(), info.connection_end_slot));
  while (file.size() > sizeof(ChunkHeader)) load_rows(take_chunk(ChunkHeader::kRows));
  take_chunk(ChunkHeader::kEnd);
}

void State::load_rows(Bytes payload) {
  while (!payload.empty()) {
    const auto table = take_value<std::uint8_t>(payload);
    const auto slot = take_value<std::uint32_t>(payload);
    check_data(table <= 4, "invalid table index");
    if (table == 0) get_row(rows_.subscribers, slot).row = take_value<SubscriberRow>(payload);
    if (table == 1) get_row(rows_.address_sequences, slot) = take_value<std::uint64_t>(payload);
    if (table == 2) get_row(connection_slots_, slot) = take_value<ConnectionRow>(payload);
    if (table == 3) get_row(rows_.blocks, slot) = take_value<BlockRow>(payload);
    if (table == 4) get_row(rows_.counters, slot) = take_value<CounterRow>(payload);
  }
}

void State::finish_snapshots() {
  std::erase_if(connection_slots_, [](const ConnectionRow& row) { return row.protocol == 0; });
  std::vector<std::uint32_t> counts(rows_.subscribers.size());
  for (const ConnectionRow& row : connection_slots_) ++get_row(counts, row.subscriber);
  for (std::size_t index = 0; index < counts.size(); ++index)
    rows_.subscribers[index].connections.reserve(counts[index]);
  for (const ConnectionRow& row : std::exchange(connection_slots_, {}))
    rows_.subscribers[row.subscriber].connections.push_back(row);
  for (std::uint32_t block = 0; block < rows_.blocks.size(); ++block) {
    const BlockRow row = rows_.blocks[block];
    if (row.owner != 0) get_row(rows_.subscribers, row.owner - 1).blocks.emplace_back(block, row);
  }
}

void State::replay_log(Bytes file, const std::function<void(const Batch&)>& visit_batch) {
  SnapshotInfo& info = rows_.info;
  for (auto unit = parse_unit(file); unit && unit->version == kVersion; unit = parse_unit(file)) {
    Bytes body = take_bytes(file, unit->size_bytes);
    const auto header = take_value<BatchHeader>(body);
    if (header.batch != info.batch + 1 || header.epoch < info.epoch) continue;
    if (header.kind == BatchHeader::kPolicy) {
      replay_pending_records();
      install_policy(body);
      info.policy_batch = header.batch;
      if (rows_.policy->get_data().resets_rule_counters)
        std::fill_n(rows_.counters.begin(), kRuleCounterCount, CounterRow{});
      visit_batch({header, info.epoch, {}, &rows_.policy->get_data()});
    } else {
      if (pending_records_.size() + body.size() / (6 * kWordBytes) > kRoundRecordCount)
        replay_pending_records();
      const std::size_t first_index = pending_records_.size();
      decode_records(body, pending_records_);
      visit_batch({header, info.epoch, std::span(pending_records_).subspan(first_index), nullptr});
    }
    info.epoch = header.epoch;
    info.batch = header.batch;
    info.group_time_ms = header.group_time_ms;
  }
}

void State::replay_pending_records() {
  if (pending_records_.empty()) return;
  // A counting sort, after which subscriber i has the records from offsets[i] to offsets[i + 1].
  std::vector<std::uint32_t> offsets(rows_.subscribers.size());
  for (const Record& record : pending_records_) ++get_row(offsets, record.subscriber);
  offsets.push_back(0);
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  std::vector<const Record*> records(pending_records_.size());
  for (const Record& record : pending_records_) records[--offsets[record.subscriber]] = &record;

  const auto replay_share = [&](std::size_t thread_index) {
    std::vector<BlockChange> changes;
    for (std::size_t index = thread_index; index < rows_.subscribers.size(); index += thread_count_) {
      const auto own_records =
          std::span(records).subspan(offsets[index], offsets[index + 1] - offsets[index]);
      if (!own_records.empty())
        replay_subscriber(rows_.subscribers[index], own_records, *rows_.policy, changes);
    }
    return changes;
  };
  std::vector<std::future<std::vector<BlockChange>>> shares;
  for (std::size_t index = 1; index < thread_count_; ++index)
    shares.push_back(std::async(std::launch::async, replay_share, index));
  std::vector<BlockChange> changes = replay_share(0);
  for (auto& share : shares) std::ranges::copy(share.get(), std::back_inserter(changes));
  apply_block_changes(changes);
  pending_records_.clear();
}

void State::apply_block_changes(std::vector<BlockChange>& changes) {
  const auto get_sequence = [this](const BlockChange& change) -> std::uint64_t& {
    return rows_.address_sequences[change.block / rows_.policy->get_blocks_per_address()];
  };
  const auto count_predecessors = [&](const BlockChange& change) {
    return static_cast<std::uint32_t>(change.address_sequence - get_sequence(change));
  };
  std::ranges::sort(changes, {}, count_predecessors);
  for (const BlockChange& change : changes) {
    check_data(count_predecessors(change) == 0, "an address's records have a gap");
    check_data(change.row.owner == 0 || rows_.blocks[change.block].owner == 0, "a block has two owners");
    ++get_sequence(change);
    rows_.blocks[change.block] = change.row;
  }
}

Rows State::take_rows() {
  replay_pending_records();
  for (const Subscriber& subscriber : rows_.subscribers) {
    for (const auto& [block, row] : subscriber.blocks) rows_.blocks[block] = row;
  }
  return std::move(rows_);
}

}  // namespace ftnat::recovery::version1
