#include "nat/transaction.h"

#include <xxhash.h>

namespace ftnat {
namespace {

constexpr std::uint64_t kMicrosecondsPerSecond = 1'000'000;
constexpr int kAddressAttemptCount = 4;

Endpoint get_local_endpoint(const FlowKey& key) { return {key.local_address, key.local_port}; }

}  // namespace

std::uint64_t compute_port_hash(const Policy& policy, const FlowKey& outbound_key,
                                std::uint32_t subscriber_sequence) {
  return policy.compute_keyed_hash(
      std::uint64_t{outbound_key.local_address.value} << 32 | subscriber_sequence, outbound_key.local_port);
}

Transaction::Transaction(NatState& state, std::size_t writer, StateRecord& record)
    : state_(state),
      policy_(state.get_policy()),
      writer_(writer),
      record_(record),
      usage_(state.subscribers.get_derived(record.subscriber)),
      subscriber_guard_(usage_.lock) {
  const auto version = state.subscribers.load(record.subscriber);
  subscriber_ = version.row;
  dependency_ = std::max(version.batch, policy_.get_batch());
}

bool Transaction::plan(CreationMode mode) {
  mode_ = mode;
  switch (record_.type) {
    case RecordType::kPacket:
      change_ = plan_packet();
      break;
    case RecordType::kExpiry:
      change_ = plan_expiry();
      break;
    case RecordType::kTermination:
      change_ = plan_termination();
      break;
    case RecordType::kBlockRelease:
      change_ = plan_block_release();
      break;
    default:
      break;
  }
  if (change_ != Change::kNone) complete_record();
  return change_ != Change::kNone;
}

bool Transaction::find_own_connection() {
  const FoundConnection found = state_.find_connection(record_.input.key);
  if (found.slot == kNoSlot || found.version.row.subscriber != record_.subscriber) return false;
  slot_ = found.slot;
  before_ = after_ = found.version.row;
  return true;
}

Transaction::Change Transaction::plan_packet() {
  const bool exists = find_own_connection();
  if (exists && before_.is_live(record_.time_ms)) {
    drop_reason_ = after_.advance(record_.input, record_.time_ms, policy_.get_timeouts());
    return after_ == before_ ? Change::kNone : Change::kUpdate;
  }
  // A connection that is past its deadline but not yet removed is judged as a new one, and keeps its mapping.
  drop_reason_ = plan_opening();
  if (drop_reason_ == DropReason::kNone && !exists) drop_reason_ = plan_insertion();
  if (drop_reason_ != DropReason::kNone) return Change::kNone;
  return exists ? Change::kUpdate : Change::kInsert;
}

DropReason Transaction::plan_opening() {
  const FlowInput& input = record_.input;
  after_.remote_address = input.key.remote_address;
  after_.remote_port = input.key.remote_port;
  after_.protocol = input.key.protocol;
  after_.subscriber = record_.subscriber;
  after_.set_local_endpoint(input.key.side, get_local_endpoint(input.key));
  if (policy_.is_external(after_.remote_address)) after_.flags |= Connection::kHairpin;
  DropReason reason = input.key.side == Side::kInside ? admit_outbound() : admit_inbound();
  if (reason != DropReason::kNone) return reason;
  if (after_.protocol == Protocol::kTcp && !TcpTracker::is_opening_segment(input.tcp))
    return DropReason::kTcpNoState;
  if (mode_ == CreationMode::kRefused) return DropReason::kOverload;
  after_.open(input, record_.time_ms, policy_.get_timeouts());
  reason = check_firewall();
  return reason != DropReason::kNone ? reason : charge_connection_rate();
}

DropReason Transaction::admit_outbound() {
  const bool is_exempt = policy_.is_exempt(after_.remote_address);  // RFC 6888 REQ-6.
  if (!is_exempt && (!is_unicast(after_.remote_address) || policy_.is_inside(after_.remote_address))) {
    return DropReason::kInvalidDestination;
  }
  // A reload changed the exemption: the old translation must not be revived.
  if (slot_ != kNoSlot && is_exempt != after_.has_flag(Connection::kExempt))
    return DropReason::kInvalidDestination;
  if (is_exempt) {
    after_.flags |= Connection::kExempt;
    after_.set_local_endpoint(Side::kOutside, after_.get_local_endpoint(Side::kInside));
  }
  return DropReason::kNone;
}

DropReason Transaction::admit_inbound() {
  const FlowKey& key = record_.input.key;
  const Ipv4Address inside_address = state_.numbering.get_address(record_.subscriber);
  if (const auto* mapping =
          policy_.find_static_mapping(Side::kOutside, key.protocol, get_local_endpoint(key))) {
    if (mapping->inside.address != inside_address) return DropReason::kUnsolicited;
    after_.flags |= Connection::kStatic;
    after_.set_local_endpoint(Side::kInside, mapping->inside);
  } else {
    // The subscriber was found without its lock, so the block may have changed hands since.
    const std::uint32_t block = state_.pool.find_block(policy_, get_local_endpoint(key));
    if (block == kNoIndex || state_.pool.get_owner(block) != record_.subscriber)
      return DropReason::kUnsolicited;
    const auto permission = state_.mappings.find(state_.get_permission_key(key));  // RFC 4787 REQ-8.
    if (!permission) return DropReason::kUnsolicited;
    after_.set_local_endpoint(Side::kInside, {inside_address, permission->port});
  }
  // An untranslated connection to an exempt destination may already have the outbound key.
  const bool has_conflict = state_.find_connection(after_.get_key(Side::kInside)).slot != slot_;
  return has_conflict || !is_unicast(key.remote_address) ? DropReason::kUnsolicited : DropReason::kNone;
}

DropReason Transaction::check_firewall() {
  const Side side = record_.input.key.side;
  Endpoint source = after_.get_local_endpoint(Side::kInside);
  Endpoint destination{after_.remote_address, after_.remote_port};
  if (side == Side::kOutside) std::swap(source, destination);
  rule_ = policy_.get_firewall().find_rule(side, after_.protocol, source, destination).value_or(kNoIndex);
  const bool is_allowed = rule_ == kNoIndex || policy_.get_settings().firewall_rules[rule_].is_allowed;
  return is_allowed ? DropReason::kNone : DropReason::kFirewallDenied;
}

// RFC 6888 REQ-5, by the generic cell rate algorithm with a burst of one second.
DropReason Transaction::charge_connection_rate() {
  const std::uint64_t rate = policy_.get_settings().max_connection_rate_per_subscriber;
  if (rate == 0) return DropReason::kNone;
  const std::uint64_t now_us = record_.time_ms * 1000;
  const std::uint64_t arrival_us =
      std::max(subscriber_.rate_arrival_us, now_us) + kMicrosecondsPerSecond / rate;
  if (arrival_us > now_us + kMicrosecondsPerSecond) return DropReason::kConnectionRate;
  subscriber_.rate_arrival_us = arrival_us;
  return DropReason::kNone;
}

// RFC 6888 REQ-11: at a limit the packet is dropped, and nothing is evicted.
DropReason Transaction::plan_insertion() {
  if (usage_.connection_count.get() >= policy_.get_settings().max_connections_per_subscriber) {
    return DropReason::kConnectionQuota;
  }
  if (record_.input.key.side == Side::kInside && !after_.has_flag(Connection::kExempt)) {
    if (const DropReason reason = plan_mapping(); reason != DropReason::kNone) return reason;
  }
  const bool is_replay = mode_ == CreationMode::kReplay;
  slot_ = state_.slots.allocate(writer_,
                                is_replay ? state_.get_replay_slot_limit() : state_.layout.max_connections);
  if (slot_ == kNoSlot) return DropReason::kTableFull;
  // No cut may contain this record without the one that freed the slot.
  dependency_ = std::max(dependency_, state_.connections.get_batch(slot_));
  const std::uint32_t later_slot = state_.slots.peek(writer_, 2);
  prefetch_for_write(state_.connections.locate(later_slot));
  prefetch_for_write(state_.expiries.locate(later_slot));
  return DropReason::kNone;
}

DropReason Transaction::plan_mapping() {
  const FlowKey& key = record_.input.key;
  if (const auto* mapping =
          policy_.find_static_mapping(Side::kInside, key.protocol, get_local_endpoint(key))) {
    after_.flags |= Connection::kStatic;
    after_.set_local_endpoint(Side::kOutside, mapping->external);
    return DropReason::kNone;
  }
  if (const auto external = state_.mappings.find(get_mapping_key(after_))) {  // RFC 4787 REQ-1.
    after_.set_local_endpoint(Side::kOutside, *external);
    return DropReason::kNone;
  }
  if (usage_.port_count.get() >= policy_.get_settings().max_ports_per_subscriber)
    return DropReason::kPortQuota;
  if (subscriber_.paired_address > policy_.get_address_count() ||
      (subscriber_.paired_address != 0 &&
       policy_.get_address_state(subscriber_.paired_address - 1) != AddressState::kActive)) {
    subscriber_.paired_address = 0;  // Its address is draining.
  }
  const std::uint64_t hash = compute_port_hash(policy_, key, subscriber_.sequence);
  std::uint32_t block = state_.pool.find_open_block(usage_, subscriber_.paired_address - 1);
  if (block == kNoIndex) {
    if (const DropReason reason = plan_block(hash); reason != DropReason::kNone) return reason;
    block = block_;
  } else if (policy_.get_recovery().is_active(record_.time_ms)) {
    block = avoid_stale_block(block);
  }
  after_.set_local_endpoint(Side::kOutside, {policy_.get_address(subscriber_.paired_address - 1),
                                             state_.pool.find_free_port(block, hash)});
  return DropReason::kNone;
}

// The lost log tail may have bound any free port of a stale block. Returns the block to use in place of
// open_block.
std::uint32_t Transaction::avoid_stale_block(std::uint32_t open_block) {
  const PortPool& pool = state_.pool;
  const std::uint32_t address_index = subscriber_.paired_address - 1;
  if (const std::uint32_t block = pool.find_open_block(usage_, address_index, true); block != kNoIndex)
    return block;
  const bool takes_block =
      mode_ == CreationMode::kReplay ? record_.has_pool_access() : pool.has_spare_blocks(address_index);
  if (!takes_block) return open_block;
  lock_address(address_index);
  block_ = pool.find_reserve_block(address_index, record_.time_ms);
  return block_ == kNoIndex ? open_block : block_;
}

std::uint32_t Transaction::choose_address(std::uint64_t hash) const {
  if (mode_ == CreationMode::kReplay)
    return policy_.find_address_index(record_.pool.external_address).value_or(kNoIndex);
  const auto static_index = policy_.find_static_address_index(record_.input.key.local_address);
  if (static_index && state_.pool.is_available(*static_index)) return *static_index;
  return state_.pool.choose_address(std::rotl(hash, 16));
}

DropReason Transaction::plan_block(std::uint64_t hash) {
  if (subscriber_.paired_address != 0) {
    lock_address(subscriber_.paired_address - 1);
    block_ = state_.pool.find_free_block(subscriber_.paired_address - 1, hash, record_.time_ms);
    // RFC 7857 section 4: a full paired address does not spill.
    return block_ == kNoIndex ? DropReason::kAddressExhausted : DropReason::kNone;
  }
  // Another worker can take an address's last block between the choice and the lock.
  for (int attempt = 0; attempt < kAddressAttemptCount; ++attempt) {
    const std::uint32_t address_index = choose_address(hash);
    if (address_index == kNoIndex) break;
    lock_address(address_index);
    block_ = state_.pool.find_free_block(address_index, hash, record_.time_ms);
    if (block_ != kNoIndex) {
      subscriber_.paired_address = address_index + 1;
      return DropReason::kNone;
    }
    address_guard_.unlock();
  }
  return DropReason::kPoolExhausted;
}

void Transaction::lock_address(std::uint32_t address_index) {
  address_guard_ = std::unique_lock(state_.pool.addresses.get_derived(address_index).lock);
  const auto version = state_.pool.addresses.load(address_index);
  address_ = version.row;
  dependency_ = std::max(dependency_, version.batch);
}

Transaction::Change Transaction::plan_expiry() {
  return find_own_connection() && before_.deadline_ms <= record_.time_ms ? Change::kRemove : Change::kNone;
}

// The connection stops at once, but keeps its port until it expires, as its last packets may still be held.
Transaction::Change Transaction::plan_termination() {
  if (!find_own_connection() || !before_.is_live(record_.time_ms)) return Change::kNone;
  after_.flags |= Connection::kTerminated;
  after_.deadline_ms = record_.time_ms;
  return Change::kUpdate;
}

Transaction::Change Transaction::plan_block_release() {
  PortPool& pool = state_.pool;
  const std::uint32_t block =
      pool.find_block(policy_, {record_.pool.external_address, record_.pool.first_port});
  if (block == kNoIndex || pool.get_owner(block) != record_.subscriber ||
      pool.blocks.get_derived(block).port_count.get() != 0 ||
      pool.blocks.load(block).row.quarantine_end_tick > get_current_tick(record_.time_ms)) {
    return Change::kNone;
  }
  block_ = block;
  lock_address(pool.get_address_index(block));
  if (usage_.block_count.get() == 1) subscriber_.paired_address = 0;
  return Change::kReleaseBlock;
}

void Transaction::complete_record() {
  record_.subscriber_sequence = subscriber_.sequence++;
  record_.decision_hash = XXH3_64bits_withSeed(
      &after_, sizeof after_, std::uint64_t{block_} << 8 | static_cast<std::uint8_t>(change_));
  record_.word_count = block_ == kNoIndex ? StateRecord::kShortWordCount : StateRecord::kLongWordCount;
  if (block_ == kNoIndex) return;
  const PortPool& pool = state_.pool;
  const std::uint16_t first_port = pool.get_first_port(block_);
  record_.pool = {policy_.get_address(pool.get_address_index(block_)),
                  static_cast<std::uint32_t>(address_.sequence++),
                  state_.numbering.get_address(record_.subscriber), first_port,
                  static_cast<std::uint16_t>(first_port + pool.get_block_size() - 1)};
}

void Transaction::apply(BatchIndex batch) {
  if (block_ != kNoIndex) apply_block_change(batch);
  if (change_ == Change::kRemove) {
    apply_removal(batch);
  } else if (change_ == Change::kInsert) {
    state_.connections.store(slot_, after_, batch, writer_);
    state_.link_connection(slot_, after_);
  } else if (change_ == Change::kUpdate) {
    state_.connections.store(slot_, after_, batch, writer_);
    state_.update_permission(before_, after_);
    if (after_.deadline_ms < before_.deadline_ms)
      state_.expiries.schedule(slot_, get_tick_after(after_.deadline_ms));
  }
  state_.subscribers.store(record_.subscriber, subscriber_, batch, writer_);
}

void Transaction::apply_block_change(BatchIndex batch) {
  PortPool& pool = state_.pool;
  const RecoveryQuarantine& recovery = policy_.get_recovery();
  if (change_ == Change::kReleaseBlock) {
    const bool is_quarantined = recovery.is_active(record_.time_ms) && pool.is_stale(block_);
    pool.unlink_block(usage_, block_);
    pool.blocks.store(block_, {.quarantine_end_tick = is_quarantined ? recovery.end_tick : kNoTick}, batch,
                      writer_);
  } else {
    pool.blocks.store(block_, {.owner = record_.subscriber + 1, .generation = recovery.generation}, batch,
                      writer_);
    pool.link_block(usage_, block_);
  }
  pool.addresses.store(pool.get_address_index(block_), address_, batch, writer_);
  address_guard_.unlock();
}

void Transaction::apply_removal(BatchIndex batch) {
  const std::uint32_t idle_block = state_.unlink_connection(slot_, before_);
  state_.connections.store(slot_, {}, batch, writer_);
  state_.slots.release(writer_, slot_);
  if (idle_block == kNoIndex) return;
  BlockRow row = state_.pool.blocks.load(idle_block).row;
  row.quarantine_end_tick =
      get_tick_after(record_.time_ms + policy_.get_settings().timeouts.port_block_quarantine_ms);
  state_.pool.blocks.store(idle_block, row, batch, writer_);
  state_.pool.quarantines.schedule(idle_block, row.quarantine_end_tick);
}

}  // namespace ftnat
