#include "audit/connection_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <cinttypes>

#include "base/errors.h"
#include "base/files.h"
#include "base/hash.h"

namespace ftnat::audit {
namespace {

constexpr std::size_t kMaxBlockRecordCount = std::size_t{1} << 16;  // One batch may have more.
constexpr std::size_t kRecordsPerFilterWord = 3;
constexpr unsigned kFilterWordBitCount = 48;  // The other 16 are its checksum.

// A packed BlockContext, from the lowest bit: a time, clock_error, clock_step and these flags.
constexpr unsigned kContextTimeBitCount = 44;
constexpr unsigned kContextErrorBitCount = 6;
constexpr std::int64_t kContextTimeIsUnloggedStart = std::int64_t{1} << 56;
constexpr std::int64_t kContextHasUnloggedSubscribers = std::int64_t{1} << 57;
constexpr std::int64_t kContextListsUnloggedRanges = std::int64_t{1} << 58;
constexpr std::int64_t kContextMarker = std::int64_t{1} << 62;  // A smaller word is only unlogged_start_ms.
constexpr std::int64_t kMaxContextTimeMs = (std::int64_t{1} << kContextTimeBitCount) - 1;

// MurmurHash3's finalizer. It is part of the format.
std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ value >> 33) * 0xFF51AFD7ED558CCD;
  value = (value ^ value >> 33) * 0xC4CEB9FE1A85EC53;
  return value ^ value >> 33;
}

std::uint64_t get_filter_bits(std::uint64_t key) {
  const auto get_bit = [key](unsigned shift) {
    return std::uint64_t{1} << ((key >> shift & 0x3FF) * kFilterWordBitCount >> 10);
  };
  return get_bit(0) | get_bit(10) | get_bit(20);
}

// It detects every change within two bytes, and a word that a power loss has left zero.
std::uint64_t add_word_checksum(std::uint64_t word) {
  const std::uint64_t bits = word & UINT64_MAX >> (64 - kFilterWordBitCount);
  return bits | ~(bits ^ bits >> 16 ^ bits >> 32) << kFilterWordBitCount;
}

std::uint64_t compute_header_checksum(const ConnectionBlockHeader& header) {
  const Bytes bytes = get_object_bytes(header).subspan(sizeof header.checksum);
  return XXH3_64bits(bytes.data(), bytes.size());
}

std::uint64_t compute_body_checksum(const ConnectionBlock& block) {
  return XXH3_64bits_withSeed(block.records.data(), std::span(block.records).size_bytes(),
                              XXH3_64bits(block.hosts.data(), std::span(block.hosts).size_bytes()));
}

template <class Element>
void append_elements(std::span<const Element> elements, std::vector<std::uint8_t>& output) {
  const auto* const data = reinterpret_cast<const std::uint8_t*>(elements.data());
  output.insert(output.end(), data, data + elements.size_bytes());
}

}  // namespace

std::uint64_t get_remote_key(Ipv4Address remote) { return mix_bits(remote.value); }

std::uint64_t get_address_pair_key(Ipv4Address external, Ipv4Address remote) {
  return mix_bits(std::uint64_t{external.value} << 32 | remote.value);
}

std::uint64_t get_subscriber_key(std::uint32_t subscriber) { return mix_bits(~std::uint64_t{subscriber}); }

BlockContext BlockContext::unpack(std::int64_t word) {
  if (word < kContextMarker) return {.unlogged_start_ms = WallTimeMs{word}};
  const auto get_error = [word](unsigned shift) {
    return std::min(static_cast<ClockError>((word >> shift) % (1 << kContextErrorBitCount)),
                    ClockError::kUnbounded);
  };
  const std::int64_t time_ms = word & kMaxContextTimeMs;
  const bool is_unlogged_start = (word & kContextTimeIsUnloggedStart) != 0;
  return {.unlogged_start_ms = WallTimeMs{is_unlogged_start ? time_ms : 0},
          .group_time_ms = GroupTimeMs{static_cast<std::uint64_t>(is_unlogged_start ? 0 : time_ms)},
          .clock_error = get_error(kContextTimeBitCount),
          .clock_step = get_error(kContextTimeBitCount + kContextErrorBitCount),
          .has_unlogged_subscribers = (word & kContextHasUnloggedSubscribers) != 0,
          .lists_unlogged_ranges = (word & kContextListsUnloggedRanges) != 0};
}

std::int64_t BlockContext::pack() const {
  if (unlogged_start_ms != 0 && get_max_error_ms(std::max(clock_error, clock_step)) == 0 &&
      !has_unlogged_subscribers)
    return unlogged_start_ms.get_value();
  const std::int64_t time_bits =
      unlogged_start_ms != 0
          ? kContextTimeIsUnloggedStart |
                std::clamp<std::int64_t>(unlogged_start_ms.get_value(), 1, kMaxContextTimeMs)
          : static_cast<std::int64_t>(group_time_ms.get_value()) & kMaxContextTimeMs;
  return kContextMarker | time_bits | static_cast<std::int64_t>(clock_error) << kContextTimeBitCount |
         static_cast<std::int64_t>(clock_step) << (kContextTimeBitCount + kContextErrorBitCount) |
         (has_unlogged_subscribers ? kContextHasUnloggedSubscribers : 0) |
         (lists_unlogged_ranges ? kContextListsUnloggedRanges : 0);
}

bool ConnectionBlock::add_batch(LogPosition position, WallTimeMs time_ms,
                                std::span<const nat::ConnectionEvent> events) {
  if (header.batches.branch_id == 0) {
    header.batches = {position.epoch, position.batch, position.batch};
    header.time = {time_ms, time_ms};
  } else if (position != LogPosition{header.batches.branch_id, header.batches.last + 1} ||
             position.batch - header.batches.first > UINT16_MAX || time_ms < header.time.first_ms ||
             time_ms - header.time.first_ms > UINT16_MAX ||
             records.size() + events.size() > kMaxBlockRecordCount) {
    return false;
  }
  header.batches.last = position.batch;
  header.time.last_ms = std::max(header.time.last_ms, time_ms);
  const auto batch_offset = static_cast<std::uint16_t>((position.batch - header.batches.first).get_value());
  const auto time_offset_ms = static_cast<std::uint16_t>((time_ms - header.time.first_ms).get_value());
  batch_time_offsets_ms.push_back(time_offset_ms);
  for (const nat::ConnectionEvent& event : events) {
    StoredConnection& record = records.emplace_back();
    record = {event.inside.address, event.external.address,
              event.remote.address, event.inside.port,
              event.external.port,  event.remote.port,
              event.protocol,       event.is_inbound ? StoredConnection::kIsInbound : std::uint8_t{0},
              batch_offset,         time_offset_ms};
    if (!event.is_ipv6()) continue;
    record.flags |= StoredConnection::kIsIpv6;
    record.inside_address.value = hosts.size() << 8 | event.prefix_length;
    hosts.push_back(event.ipv6_host);
  }
  return true;
}

void ConnectionBlock::remove_batches_before(BatchIndex first) {
  const std::uint64_t count = (first - std::exchange(header.batches.first, first)).get_value();
  if (count == 0) return;
  context.unlogged_start_ms = 0;
  std::erase_if(records, [&](const StoredConnection& record) { return record.batch_offset < count; });
  batch_time_offsets_ms.erase(batch_time_offsets_ms.begin(),
                              batch_time_offsets_ms.begin() + static_cast<std::ptrdiff_t>(count));
  const std::uint16_t shift_ms = std::ranges::min(batch_time_offsets_ms);
  header.time.first_ms += WallTimeMs{shift_ms};
  if (context.group_time_ms != 0) context.group_time_ms += GroupTimeMs{shift_ms};
  for (std::uint16_t& offset_ms : batch_time_offsets_ms) offset_ms -= shift_ms;
  for (StoredConnection& record : records) {
    record.batch_offset -= count;
    record.time_offset_ms -= shift_ms;
  }
}

nat::ConnectionEvent ConnectionBlock::get_event(const StoredConnection& record) const {
  nat::ConnectionEvent event{.wall_time_ms = header.time.first_ms + WallTimeMs{record.time_offset_ms},
                             .inside = {record.inside_address, record.inside_port},
                             .external = {record.external_address, record.external_port},
                             .remote = {record.remote_address, record.remote_port},
                             .protocol = record.protocol,
                             .is_inbound = (record.flags & StoredConnection::kIsInbound) != 0};
  if ((record.flags & StoredConnection::kIsIpv6) != 0) {
    const std::uint32_t value = std::exchange(event.inside.address.value, 0);
    event.ipv6_host = hosts.at(value >> 8);
    event.prefix_length = std::min(value % 256, 128U);
  }
  return event;
}

void ConnectionBlock::append_unlogged_ranges() {
  for (const SubscriberRange& range : *unlogged_ranges) hosts.push_back({range.first_key, range.last_key});
  hosts.push_back({unlogged_ranges->size(), 0});
  context.lists_unlogged_ranges = true;
}

UnloggedRanges ConnectionBlock::extract_unlogged_ranges() const {
  if (hosts.empty() || hosts.back().high >= hosts.size()) return {SubscriberRange()};
  UnloggedRanges ranges;
  for (const Ipv6Address& entry : std::span(hosts).first(hosts.size() - 1).last(hosts.back().high))
    ranges.push_back({entry.high, entry.low});
  return ranges;
}

void ConnectionBlock::encode(std::vector<std::uint8_t>& output) {
  std::vector<std::uint64_t> filter((records.size() + kRecordsPerFilterWord - 1) / kRecordsPerFilterWord);
  for (const StoredConnection& record : records) {
    const bool is_ipv6 = (record.flags & StoredConnection::kIsIpv6) != 0;
    const std::uint32_t subscriber =
        is_ipv6 ? hosts[record.inside_address.value >> 8].high >> 32 : record.inside_address.value;
    for (const std::uint64_t key : {get_remote_key(record.remote_address),
                                    get_address_pair_key(record.external_address, record.remote_address),
                                    get_subscriber_key(subscriber)})
      filter[reduce_hash(key, filter.size())] |= get_filter_bits(key);
  }
  std::ranges::transform(filter, filter.begin(), add_word_checksum);
  context.has_unlogged_subscribers = unlogged_ranges != nullptr;
  header.packed_context = context.pack();
  header.filter_word_count = filter.size();
  header.record_count = records.size();
  header.host_count = hosts.size();
  header.body_checksum = compute_body_checksum(*this);
  header.checksum = compute_header_checksum(header);
  append_elements(get_object_bytes(header), output);
  append_elements<std::uint64_t>(filter, output);
  append_elements<StoredConnection>(records, output);
  append_elements<Ipv6Address>(hosts, output);
}

std::string ConnectionFileName::format() const {
  return fmt::format("{:013}-{:x}-{}{}", start_ms.get_value(), batches.branch_id.get_value(),
                     batches.first.get_value(),
                     is_open ? ".open" : fmt::format("-{}.records", batches.last.get_value()));
}

std::optional<ConnectionFileName> ConnectionFileName::parse(const std::string& name) {
  std::int64_t start_ms = 0;
  std::uint64_t branch_id = 0;
  std::uint64_t first = 0;
  std::uint64_t last = 0;
  // NOLINTNEXTLINE(cert-err34-c): the comparison below rejects what it has misread.
  const int field_count = std::sscanf(name.c_str(), "%" SCNd64 "-%" SCNx64 "-%" SCNu64 "-%" SCNu64, &start_ms,
                                      &branch_id, &first, &last);
  const ConnectionFileName parsed{WallTimeMs{start_ms},
                                  {Epoch{branch_id}, BatchIndex{first}, BatchIndex{std::max(first, last)}},
                                  field_count == 3};
  return parsed.format() == name ? std::optional(parsed) : std::nullopt;
}

std::vector<ConnectionFileName> list_connection_files(const std::filesystem::path& directory) {
  std::vector<ConnectionFileName> names;
  if (!std::filesystem::exists(directory)) return names;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (const auto name = ConnectionFileName::parse(entry.path().filename())) names.push_back(*name);
  }
  std::ranges::sort(names, {}, [](const ConnectionFileName& name) {
    return std::pair(name.start_ms, name.batches.get_first());
  });
  return names;
}

ConnectionFileReader::ConnectionFileReader(std::filesystem::path path)
    : path_(std::move(path)), file_(open_file(path_, O_RDONLY)) {}

ConnectionFileReader::ConnectionFileReader(const std::filesystem::path& directory,
                                           const ConnectionFileName& name)
    : path_(directory / name.format()) {
  try {
    file_ = open_file(path_, O_RDONLY);
  } catch (const std::system_error&) {
    if (!name.is_open) throw;
    for (const ConnectionFileName& other : list_connection_files(directory)) {
      if (other.start_ms == name.start_ms && other.batches.get_first() == name.batches.get_first())
        path_ = directory / other.format();
    }
    file_ = open_file(path_, O_RDONLY);
  }
}

bool ConnectionFileReader::read_bytes(std::uint64_t offset, void* data, std::size_t size_bytes) const {
  const ssize_t length = pread(file_.get(), data, size_bytes, static_cast<off_t>(offset));
  if (length < 0) throw std::system_error(errno, std::generic_category(), "cannot read " + path_.string());
  return static_cast<std::size_t>(length) == size_bytes;
}

std::optional<ConnectionBlockHeader> ConnectionFileReader::read_header(std::uint64_t offset) const {
  ConnectionBlockHeader header;
  if (!read_bytes(offset, &header, sizeof header) || header.checksum != compute_header_checksum(header))
    return std::nullopt;
  if (header.version != ConnectionBlockHeader::kVersion)
    throw std::system_error(std::make_error_code(std::errc::not_supported),
                            path_.string() + " has a later format");
  if (struct stat status{}; offset + header.get_block_bytes() > known_size_bytes_) {
    check_system_call(fstat(file_.get(), &status), "fstat");
    known_size_bytes_ = status.st_size;
  }
  return offset + header.get_block_bytes() <= known_size_bytes_ ? std::optional(header) : std::nullopt;
}

std::vector<std::pair<std::uint64_t, ConnectionBlockHeader>> ConnectionFileReader::list_blocks() const {
  std::vector<std::pair<std::uint64_t, ConnectionBlockHeader>> blocks;
  std::uint64_t offset = 0;
  while (const auto header = read_header(offset))
    blocks.emplace_back(std::exchange(offset, offset + header->get_block_bytes()), *header);
  return blocks;
}

bool ConnectionFileReader::may_have_key(std::uint64_t offset, const ConnectionBlockHeader& header,
                                        std::uint64_t key) const {
  if (header.filter_word_count == 0) return header.record_count != 0;
  std::uint64_t word = 0;
  return !read_bytes(offset + sizeof header + reduce_hash(key, header.filter_word_count) * sizeof word, &word,
                     sizeof word) ||
         word != add_word_checksum(word) || (~word & get_filter_bits(key)) == 0;
}

bool ConnectionFileReader::read_block(std::uint64_t offset, const ConnectionBlockHeader& header,
                                      ConnectionBlock& block) const {
  block.header = header;
  block.records.resize(header.record_count);
  block.hosts.resize(header.host_count);
  offset += sizeof header + header.filter_word_count * sizeof(std::uint64_t);
  const std::size_t record_bytes = std::span(block.records).size_bytes();
  return read_bytes(offset, block.records.data(), record_bytes) &&
         read_bytes(offset + record_bytes, block.hosts.data(), std::span(block.hosts).size_bytes()) &&
         compute_body_checksum(block) == header.body_checksum;
}

}  // namespace ftnat::audit
