#include "recovery/migration/version1_subscriber.h"

#include <sodium.h>
#include <xxhash.h>

#include <algorithm>
#include <memory_resource>

#include "recovery/migration/version1_connection.h"

namespace ftnat::recovery::version1 {
namespace {

// Part of the decision hash.
enum class Change : std::uint8_t { kUpdate = 1, kInsert = 2, kRemove = 3, kReleaseBlock = 4 };

Endpoint get_endpoint(const ConnectionRow& connection, unsigned side) {
  return {connection.local_addresses[side], connection.local_ports[side]};
}

void set_endpoint(ConnectionRow& connection, unsigned side, Endpoint endpoint) {
  connection.local_addresses[side] = endpoint.address;
  connection.local_ports[side] = endpoint.port;
}

bool has_dynamic_port(const ConnectionRow& connection) {
  return (connection.flags & (ConnectionRow::kStatic | ConnectionRow::kExempt)) == 0;
}

// The subscriber's rows with their indexes.
class SubscriberReplayer {
 public:
  SubscriberReplayer(Subscriber& subscriber, const Policy& policy, std::vector<BlockChange>& block_changes)
      : subscriber_(subscriber), policy_(policy), block_changes_(block_changes) {
    for (const auto& [block, row] : subscriber.blocks) blocks_[block].row = row;
    for (const ConnectionRow& connection : subscriber.connections) insert_connection(connection);
  }

  void replay_record(const Record& record) {
    check_data(record.subscriber_sequence == subscriber_.row.sequence, "a subscriber's records have a gap");
    changed_block_ = kNoBlock;
    ConnectionRow result{};
    const Change change = record.type == Record::kBlockRelease ? release_block(record)
                          : record.type == Record::kPacket     ? apply_packet(record, result)
                                                               : end_connection(record, result);
    const auto hash = static_cast<std::uint16_t>(XXH3_64bits_withSeed(
        &result, sizeof result, std::uint64_t{changed_block_} << 8 | static_cast<std::uint8_t>(change)));
    check_data(hash == record.decision_hash && record.has_block() == (changed_block_ != kNoBlock),
               "a record's decision differs from the logged one");
    ++subscriber_.row.sequence;
  }

  void store_rows() {
    subscriber_.connections.clear();
    subscriber_.connections.reserve(connections_.size());
    for (const auto& [key, connection] : connections_) subscriber_.connections.push_back(connection);
    subscriber_.blocks.clear();
    for (const auto& [index, block] : blocks_) subscriber_.blocks.emplace_back(index, block.row);
  }

 private:
  // The protocol with the inside port, and the remote address with the remote port.
  using ConnectionKey = std::pair<std::uint32_t, std::uint64_t>;
  struct Mapping {
    Endpoint inside;
    std::uint32_t connection_count;
  };
  struct Block {
    BlockRow row;
    std::uint32_t port_count;
  };

  template <class Flow>
  static ConnectionKey make_key(const Flow& flow, std::uint16_t inside_port) {
    return {flow.protocol << 16 | inside_port, std::uint64_t{flow.remote_address} << 16 | flow.remote_port};
  }

  Block& get_block(std::uint32_t index) {
    const auto found = blocks_.find(index);
    check_data(found != blocks_.end(), "a subscriber uses a block that it does not own");
    return found->second;
  }

  void insert_connection(const ConnectionRow& connection) {
    const bool is_new =
        connections_.emplace(make_key(connection, connection.local_ports[kInside]), connection).second;
    check_data(is_new, "two connections have one key");
    if (!has_dynamic_port(connection)) return;
    const Endpoint external = get_endpoint(connection, kOutside);
    Mapping& mapping = mappings_[external];
    mapping.inside = get_endpoint(connection, kInside);
    if (mapping.connection_count++ == 0) ++get_block(policy_.get_block(external)).port_count;
  }

  void remove_connection(const ConnectionRow& connection, std::uint64_t time_ms) {
    connections_.erase(make_key(connection, connection.local_ports[kInside]));
    const Endpoint external = get_endpoint(connection, kOutside);
    if (!has_dynamic_port(connection) || --mappings_[external].connection_count != 0) return;
    mappings_.erase(external);
    Block& block = get_block(policy_.get_block(external));
    if (--block.port_count != 0) return;
    const std::uint64_t end_ms = time_ms + policy_.get_data().settings.timeouts.port_block_quarantine_ms;
    block.row.quarantine_end_tick = std::min<std::uint64_t>(end_ms / kTickMs + 1, UINT32_MAX);
  }

  [[nodiscard]] Endpoint find_inside_endpoint(const Record& record) const {
    const Endpoint local{record.local_address, record.local_port};
    if (record.side == kInside) return local;
    if (const auto inside = policy_.find_static_endpoint(kOutside, record.protocol, local)) return *inside;
    const auto mapping = mappings_.find(local);
    return mapping != mappings_.end() ? mapping->second.inside : local;  // An exempt one is not translated.
  }

  ConnectionRow* find_connection(const Record& record) {
    const auto found = connections_.find(make_key(record, find_inside_endpoint(record).port));
    return found == connections_.end() ? nullptr : &found->second;
  }

  Change apply_packet(const Record& record, ConnectionRow& result) {
    const Timeouts& timeouts = policy_.get_data().settings.timeouts;
    ConnectionRow* existing = find_connection(record);
    result = existing != nullptr ? *existing : create_connection(record);
    if (record.time_ms < result.deadline_ms && (result.flags & ConnectionRow::kTerminated) == 0) {
      advance_connection(result, record, timeouts);
    } else {
      // A connection that is past its deadline but not yet removed opens again, and keeps its mapping.
      if (policy_.is_external(record.remote_address)) result.flags |= ConnectionRow::kHairpin;
      open_connection(result, record, timeouts);
      charge_connection_rate(record.time_ms);
    }
    if (existing == nullptr) {
      insert_connection(result);
      return Change::kInsert;
    }
    *existing = result;
    return Change::kUpdate;
  }

  void charge_connection_rate(std::uint64_t time_ms) {
    const std::uint32_t rate = policy_.get_data().settings.max_connection_rate_per_subscriber;
    std::uint64_t& arrival_us = subscriber_.row.rate_arrival_us;
    if (rate != 0) arrival_us = std::max(arrival_us, time_ms * 1000) + 1'000'000 / rate;
  }

  ConnectionRow create_connection(const Record& record) {
    ConnectionRow connection{.remote_address = record.remote_address,
                             .remote_port = record.remote_port,
                             .protocol = record.protocol,
                             .subscriber = record.subscriber};
    const Endpoint local{record.local_address, record.local_port};
    auto other = policy_.find_static_endpoint(record.side, record.protocol, local);
    if (record.side == kInside && policy_.is_exempt(record.remote_address)) {
      connection.flags = ConnectionRow::kExempt;
      other = local;
    } else if (other) {
      connection.flags = ConnectionRow::kStatic;
    } else {
      other = record.side == kInside ? choose_external_endpoint(record) : find_inside_endpoint(record);
    }
    set_endpoint(connection, record.side, local);
    set_endpoint(connection, record.side ^ 1, *other);
    return connection;
  }

  Endpoint choose_external_endpoint(const Record& record) {
    const std::uint32_t mapping_key = make_key(record, record.local_port).first;
    for (auto sibling = connections_.lower_bound({mapping_key, 0});
         sibling != connections_.end() && sibling->first.first == mapping_key; ++sibling) {
      if (has_dynamic_port(sibling->second)) return get_endpoint(sibling->second, kOutside);
    }
    const std::uint32_t block = record.has_block() ? take_block(record) : find_open_block(record.time_ms);
    const std::uint32_t block_size = policy_.get_block_size();
    const std::uint32_t first_port = kFirstPort + block % policy_.get_blocks_per_address() * block_size;
    const std::array<std::uint64_t, 2> input{
        std::uint64_t{record.local_address} << 32 | record.subscriber_sequence, record.local_port};
    std::array<std::uint8_t, crypto_shorthash_siphash24_BYTES> hash{};
    crypto_shorthash_siphash24(hash.data(), get_object_bytes(input).data(), sizeof input,
                               policy_.get_data().hash_key.data());
    // The first free port at or after this offset, which exists since the block is not full.
    std::uint32_t offset = std::uint64_t{load_unaligned<std::uint32_t>(hash.data())} * block_size >> 32;
    for (;; offset = (offset + 1) % block_size) {
      const Endpoint external{policy_.get_addresses()[block / policy_.get_blocks_per_address()],
                              static_cast<std::uint16_t>(first_port + offset)};
      if (!mappings_.contains(external)) return external;
    }
  }

  // The paired address's first block with a free port. A recovery quarantine prefers its own generation.
  [[nodiscard]] std::uint32_t find_open_block(std::uint64_t time_ms) const {
    std::uint32_t stale_block = kNoBlock;
    for (const auto& [index, block] : blocks_) {
      if (index / policy_.get_blocks_per_address() + 1 != subscriber_.row.paired_address ||
          block.port_count == policy_.get_block_size()) {
        continue;
      }
      if (!is_quarantined(block.row, time_ms)) return index;
      stale_block = std::min(stale_block, index);
    }
    check_data(stale_block != kNoBlock, "a new mapping has no block");
    return stale_block;
  }

  [[nodiscard]] bool is_quarantined(const BlockRow& row, std::uint64_t time_ms) const {
    return policy_.is_in_recovery(time_ms) && row.generation != policy_.get_data().recovery.generation;
  }

  std::uint32_t take_block(const Record& record) {
    changed_block_ = policy_.get_block({record.external_address, record.first_port});
    const BlockRow row{.owner = record.subscriber + 1, .generation = policy_.get_data().recovery.generation};
    check_data(blocks_.emplace(changed_block_, Block{row}).second, "a subscriber takes a block twice");
    subscriber_.row.paired_address = changed_block_ / policy_.get_blocks_per_address() + 1;
    block_changes_.push_back({changed_block_, record.address_sequence, row});
    return changed_block_;
  }

  Change release_block(const Record& record) {
    changed_block_ = policy_.get_block({record.external_address, record.first_port});
    const Block& block = get_block(changed_block_);
    check_data(block.port_count == 0, "a released block has a port in use");
    const std::uint32_t end_tick =
        is_quarantined(block.row, record.time_ms) ? policy_.get_data().recovery.end_tick : 0;
    block_changes_.push_back({changed_block_, record.address_sequence, {.quarantine_end_tick = end_tick}});
    blocks_.erase(changed_block_);
    if (blocks_.empty()) subscriber_.row.paired_address = 0;
    return Change::kReleaseBlock;
  }

  Change end_connection(const Record& record, ConnectionRow& result) {
    ConnectionRow* connection = find_connection(record);
    if (connection == nullptr) throw DataError("a record ends a connection that does not exist");
    if (record.type == Record::kTermination) {
      connection->flags |= ConnectionRow::kTerminated;
      connection->deadline_ms = record.time_ms;
    }
    result = *connection;
    if (record.type == Record::kTermination) return Change::kUpdate;
    remove_connection(result, record.time_ms);
    return Change::kRemove;
  }

  Subscriber& subscriber_;
  const Policy& policy_;
  std::vector<BlockChange>& block_changes_;
  std::pmr::monotonic_buffer_resource memory_;
  std::pmr::map<ConnectionKey, ConnectionRow> connections_{&memory_};
  std::pmr::map<Endpoint, Mapping> mappings_{&memory_};  // By dynamic external endpoint.
  std::pmr::map<std::uint32_t, Block> blocks_{&memory_};
  std::uint32_t changed_block_ = kNoBlock;  // Of the current record.
};

}  // namespace

void replay_subscriber(Subscriber& subscriber, std::span<const Record*> records, const Policy& policy,
                       std::vector<BlockChange>& block_changes) {
  std::ranges::sort(records, {}, [&](const Record* record) {
    return record->subscriber_sequence - subscriber.row.sequence;
  });
  SubscriberReplayer replayer(subscriber, policy, block_changes);
  for (const Record* record : records) replayer.replay_record(*record);
  replayer.store_rows();
}

}  // namespace ftnat::recovery::version1
