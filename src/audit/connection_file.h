// The files of connection records (docs/internals/disk-format.md). Each has consecutive batches of one
// branch, and its name says which. It is a sequence of blocks:
//
//   ConnectionBlockHeader | filter words | StoredConnection ... | IPv6 hosts | unlogged ranges
//
// A block has every record of its batches, so one without records shows that no logged connection opened. The
// filter is a Bloom filter of the block's addresses, which lets a look-up read only one word of most blocks.
#pragma once

#include <filesystem>
#include <memory>

#include "audit/batch_set.h"
#include "audit/unlogged_ranges.h"
#include "audit/wall_time.h"
#include "base/clock_error.h"
#include "base/file_descriptor.h"
#include "nat/connection_events.h"

namespace ftnat::audit {

constexpr std::string_view kConnectionDirectoryName = "connections";  // In a node's data directory.
// Every time in a file is less than this after the one in its name.
constexpr WallTimeMs kConnectionFileDurationMs = 600'000;

// A node may stop before it knows whether its last batches will commit, so others may get their indexes. Such
// *unconfirmed* batches are stored under a branch ID from this one on, and prove nothing about the coverage.
constexpr std::uint64_t kMinUnconfirmedBranchId = std::uint64_t{1} << 62;

struct StoredConnection {
  static constexpr std::uint8_t kIsInbound = 1;
  // inside_address is then 256 times an index of the block's hosts, plus the subscriber's prefix length.
  static constexpr std::uint8_t kIsIpv6 = 2;

  Ipv4Address inside_address;
  Ipv4Address external_address;
  Ipv4Address remote_address;
  std::uint16_t inside_port;
  std::uint16_t external_port;
  std::uint16_t remote_port;
  packet::Protocol protocol;
  std::uint8_t flags;
  std::uint16_t batch_offset;  // These two are from the block's first.
  std::uint16_t time_offset_ms;
};
static_assert(sizeof(StoredConnection) == 24);

// What a block's records prove. Release 0.5.0 wrote only unlogged_start_ms, and ignores a word that has more.
struct BlockContext {
  static BlockContext unpack(std::int64_t word);
  [[nodiscard]] std::int64_t pack() const;

  // If the node has seen every batch from this time until the first one, and no class was logged in them.
  // INT64_MIN: from the start of the log. 0: the batch before the first is logged or unknown.
  WallTimeMs unlogged_start_ms = 0;
  GroupTimeMs group_time_ms = 0;  // Of the first batch. 0: unknown, as it is with unlogged_start_ms.
  ClockError clock_error = ClockError::kUnmeasured;  // The largest of any batch.
  // The size of a clock step before the first batch. Such a block begins a file.
  ClockError clock_step = ClockError::kUnmeasured;
  // If so, this block lists them, or else the last one in its file that has a list.
  bool has_unlogged_subscribers = false;
  // The last of the block's hosts is their count, and that many before it are the ranges.
  bool lists_unlogged_ranges = false;
};

struct ConnectionBlockHeader {
  static constexpr std::uint32_t kVersion = 1;

  [[nodiscard]] std::uint64_t get_block_bytes() const {
    return sizeof *this + filter_word_count * sizeof(std::uint64_t) +
           record_count * sizeof(StoredConnection) + host_count * sizeof(Ipv6Address);
  }

  [[nodiscard]] BlockContext get_context() const { return BlockContext::unpack(packed_context); }

  std::uint64_t checksum = 0;       // XXH3 of the rest of the header.
  std::uint64_t body_checksum = 0;  // Of the records and the hosts. Each filter word has its own.
  std::uint32_t version = kVersion;
  std::uint32_t filter_word_count = 0;
  std::uint32_t record_count = 0;
  std::uint32_t host_count = 0;
  BatchRange batches;
  WallTimeRange time;  // Of the first batch, and the latest of any.
  std::int64_t packed_context = 0;
};
static_assert(sizeof(ConnectionBlockHeader) == 80);

struct ConnectionBlock {
  // Adds the batch after the last one, or the first. Returns false, with no effect, if it does not fit.
  bool add_batch(LogPosition position, WallTimeMs time_ms, std::span<const nat::ConnectionEvent> events);
  // For a block from add_batch(). Its time then begins with that of batch `first`.
  void remove_batches_before(BatchIndex first);
  [[nodiscard]] nat::ConnectionEvent get_event(const StoredConnection& record) const;
  // Appends unlogged_ranges to `hosts`, after the last batch. The second reads them from there.
  void append_unlogged_ranges();
  [[nodiscard]] UnloggedRanges extract_unlogged_ranges() const;
  // Completes the header, and appends the block to `output`.
  void encode(std::vector<std::uint8_t>& output);

  ConnectionBlockHeader header;  // Without a batch, its branch ID is 0.
  // These two are only for writing. The ranges are null if every subscriber is logged.
  BlockContext context;
  std::shared_ptr<const UnloggedRanges> unlogged_ranges;
  std::vector<std::uint16_t> batch_time_offsets_ms;  // Likewise. From header.time.first_ms, for each batch.
  std::vector<StoredConnection> records;
  std::vector<Ipv6Address> hosts;
};

// The keys of the filter. `subscriber` is an IPv4 address, or the first 32 bits of an IPv6 one.
std::uint64_t get_remote_key(Ipv4Address remote);
std::uint64_t get_address_pair_key(Ipv4Address external, Ipv4Address remote);
std::uint64_t get_subscriber_key(std::uint32_t subscriber);

// What a file's name says.
struct ConnectionFileName {
  static std::optional<ConnectionFileName> parse(const std::string& name);
  [[nodiscard]] std::string format() const;

  WallTimeMs start_ms = 0;
  BatchRange batches;
  bool is_open = false;  // It may still grow, and its name lacks the last batch.
};

// Oldest first. A missing directory has none.
std::vector<ConnectionFileName> list_connection_files(const std::filesystem::path& directory);

// Every function throws std::system_error if the file is unreadable.
class ConnectionFileReader {
 public:
  // Finds an open file also if it has since been closed.
  ConnectionFileReader(const std::filesystem::path& directory, const ConnectionFileName& name);
  explicit ConnectionFileReader(std::filesystem::path path);

  // Empty at the end of the file, and if the header is invalid or its block incomplete.
  [[nodiscard]] std::optional<ConnectionBlockHeader> read_header(std::uint64_t offset) const;
  // The offset and the header of each block, up to the first for which that is empty.
  [[nodiscard]] std::vector<std::pair<std::uint64_t, ConnectionBlockHeader>> list_blocks() const;
  // These two take the result of read_header(offset).
  [[nodiscard]] bool may_have_key(std::uint64_t offset, const ConnectionBlockHeader& header,
                                  std::uint64_t key) const;
  // Returns false if the block is damaged.
  bool read_block(std::uint64_t offset, const ConnectionBlockHeader& header, ConnectionBlock& block) const;

  // Returns false if the file is shorter.
  bool read_bytes(std::uint64_t offset, void* data, std::size_t size_bytes) const;

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
  mutable std::uint64_t known_size_bytes_ = 0;
};

}  // namespace ftnat::audit
