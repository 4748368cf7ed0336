#include "nat/translate/transaction.h"

#include "nat/translate/admission.h"
#include "nat/translate/connection_update.h"
#include "nat/translate/destination.h"

namespace ftnat::nat {
namespace {

Endpoint get_local_endpoint(const packet::FlowKey& key) { return {key.local_address, key.local_port}; }

}  // namespace

Transaction::Transaction(NatState& state, std::size_t writer, StateRecord& record, BatchIndex durable_batch,
                         BatchIndex open_batch)
    : state_(state),
      policy_(state.get_policy()),
      writer_(writer),
      record_(record),
      usage_(state.subscribers.get_derived(record.subscriber)),
      subscriber_guard_(usage_.lock),
      durable_batch_(durable_batch),
      open_batch_(open_batch) {
  const auto version = state.subscribers.load(record.subscriber);
  changes_.subscriber_index = record.subscriber;
  changes_.old_subscriber = changes_.subscriber = version.row;
  dependency_ = get_later_batch(version.batch, policy_.get_batch());
}

bool Transaction::plan(CreationMode mode, std::optional<Endpoint> hairpin_peer) {
  mode_ = mode;
  changes_.is_replayed = mode == CreationMode::kReplay;
  hairpin_peer_ = hairpin_peer;
  bool changes_only_ports = false;
  switch (record_.type) {
    case RecordType::kPacket:
      changes_.connection_change = plan_packet();
      break;
    case RecordType::kExpiry:
      changes_.connection_change = plan_expiry();
      break;
    case RecordType::kTermination:
      changes_.connection_change = plan_termination();
      break;
    case RecordType::kPcpMap:
      changes_.connection_change = plan_pcp_map();
      break;
    case RecordType::kPcpPeer:
      changes_.connection_change = plan_pcp_peer();
      break;
    case RecordType::kBlockRelease:
    case RecordType::kSpareRelease:
      changes_only_ports = ports_.plan_release();
      break;
    case RecordType::kQuarantineEnd:
      changes_only_ports = ports_.plan_quarantine_end();
      break;
    case RecordType::kReservation:
      changes_only_ports = ports_.plan_reservation(mode == CreationMode::kReplay) && !takes_closed_block();
      break;
    default:
      break;
  }
  if (changes_.connection_change == ConnectionChange::kNone && !changes_only_ports) return false;
  changes_.is_ordered_by_row = changes_.connection.flags == changes_.old_connection.flags &&
                               reads_only_its_row(record_, changes_.old_connection);
  if (changes_.is_ordered_by_row) {
    dependency_ = get_later_batch(state_.connections.get_batch(changes_.slot), policy_.get_batch());
    return true;
  }
  ++changes_.subscriber.sequence;
  if (changes_.changes_reservations || changes_only_ports) ports_.complete_plan();
  if (policy_.get_prefix_end_slot() != 0) plan_ipv6_identity();
  return true;
}

void Transaction::plan_ipv6_identity() {
  if (!record_.has_pool_access && !is_insertion() && !changes_.is_connection_event) return;
  const std::optional<Ipv6Prefix> prefix = state_.find_prefix(policy_, record_.subscriber);
  if (!prefix) return;
  const Ipv4Address host_id = changes_.connection.get_local_endpoint(Side::kInside).address;
  const Ipv6Address address =
      is_host_id(host_id) ? state_.bindings.hosts.load(get_host_slot(host_id)).row.address : prefix->address;
  changes_.identity = {address.high, address.low, prefix->length};
}

bool Transaction::find_own_connection() {
  const FoundConnection found = state_.find_connection(record_.input.key, record_.predicted_slot);
  if (found.slot == kNoSlot || found.version.row.subscriber != record_.subscriber) return false;
  if (std::exchange(changes_.slot, found.slot) == kNoSlot) connection_guard_.lock(found.slot);
  const auto [row, batch] = state_.connections.load(found.slot);
  changes_.old_connection = changes_.connection = row;
  dependency_ = get_later_batch(dependency_, batch);
  return true;
}

ConnectionChange Transaction::plan_packet() {
  const Connection& before = changes_.old_connection;
  Connection& after = changes_.connection;
  const bool exists = find_own_connection();
  if (record_.input.is_hint &&
      !before.is_steady(record_.input, record_.time_ms, policy_.get_timeouts(before)))
    return ConnectionChange::kNone;
  if (before.has_flag(Connection::kWaitsForDisk)) {
    if (before.kind == ConnectionKind::kPcpMapping) {
      drop_reason_ = record_.input.key.side == Side::kInside ? packet::DropReason::kInvalidDestination
                                                             : packet::DropReason::kUnsolicited;
      return ConnectionChange::kNone;
    }
    if (const BatchIndex batch = state_.connections.get_batch(changes_.slot); batch > durable_batch_) {
      drop_reason_ = packet::DropReason::kDiskWait;
      dependency_ = batch;
      return ConnectionChange::kNone;
    }
    // The refusal is logged as a termination, so replay needs no check. Logs up to 0.3.0 would fail it.
    if (mode_ != CreationMode::kReplay && before.is_live(record_.time_ms)) {
      drop_reason_ = judge_waiting_row();
      if (drop_reason_ != packet::DropReason::kNone) {
        record_.type = RecordType::kTermination;
        record_.input = {before.get_key(Side::kInside)};
        return plan_termination();
      }
    }
    after.flags &= ~Connection::kWaitsForDisk;
  }
  if (exists && before.is_live(record_.time_ms)) {
    if (before.has_flag(Connection::kUnverified) && TcpTracker::is_opening_segment(record_.input.tcp) &&
        !is_within_inbound_limit()) {
      drop_reason_ = packet::DropReason::kInboundLimit;
      return ConnectionChange::kNone;
    }
    drop_reason_ = after.advance(record_.input, record_.time_ms, policy_.get_timeouts(after));
    if (drop_reason_ == packet::DropReason::kNone && before.is_reopened_by(record_.input))
      return plan_reopening();
    return after == before ? ConnectionChange::kNone : ConnectionChange::kUpdate;
  }
  // A connection that is past its deadline but not yet removed is judged as a new one, and keeps its mapping.
  drop_reason_ = plan_opening();
  if (drop_reason_ == packet::DropReason::kNone && !exists) drop_reason_ = plan_insertion();
  if (drop_reason_ == packet::DropReason::kNone && exists && !is_within_inbound_limit())
    drop_reason_ = packet::DropReason::kInboundLimit;
  if (drop_reason_ != packet::DropReason::kNone) return ConnectionChange::kNone;
  return exists ? ConnectionChange::kUpdate : ConnectionChange::kInsert;
}

// No packet of the row has left, so the policy in force must admit it too.
packet::DropReason Transaction::judge_waiting_row() {
  const Connection& row = changes_.connection;
  const Side opener = row.has_flag(Connection::kHasOutbound) ? Side::kInside : Side::kOutside;
  if (opener == Side::kInside && policy_.is_exempt(row.remote_address) != row.has_flag(Connection::kExempt))
    return packet::DropReason::kInvalidDestination;
  const packet::DropReason reason = check_policy(opener);
  if (reason == packet::DropReason::kNone) rule_ = kNoIndex;  // The insertion has counted the hit.
  return reason;
}

// A new connection inherits the row's translation only if the policy in force would give it the same one.
ConnectionChange Transaction::plan_reopening() {
  const bool was_exempt = changes_.connection.has_flag(Connection::kExempt);
  const bool is_exempt = policy_.is_exempt(changes_.connection.remote_address);
  if (record_.input.key.side == Side::kInside && was_exempt != is_exempt) {
    // A row's endpoints never change, so the client's retransmission gets a new row once this one is removed.
    drop_reason_ = packet::DropReason::kInvalidDestination;
    return plan_termination();
  }
  // An inbound SYN may be forged, so it ends no connection.
  drop_reason_ = was_exempt && !is_exempt ? packet::DropReason::kUnsolicited : judge_first_packet();
  const bool is_change =
      drop_reason_ == packet::DropReason::kNone && changes_.connection != changes_.old_connection;
  return is_change ? ConnectionChange::kUpdate : ConnectionChange::kNone;
}

packet::DropReason Transaction::plan_opening() {
  Connection& after = changes_.connection;
  const packet::FlowInput& input = record_.input;
  set_first_key(after, input.key, record_.subscriber, ports_.get_class());
  const packet::DropReason reason = input.key.side == Side::kInside ? admit_outbound() : admit_inbound();
  if (reason != packet::DropReason::kNone) return reason;
  if (after.protocol == packet::Protocol::kTcp && !TcpTracker::is_opening_segment(input.tcp))
    return packet::DropReason::kTcpNoState;
  if (would_keep_address_from_draining()) return packet::DropReason::kAddressDraining;
  if (is_mapping_closed()) return packet::DropReason::kMappingRemoved;
  after.open(input, record_.time_ms, policy_.get_timeouts(after));
  return judge_first_packet();
}

// Terminated rows keep their mapping until they are removed. If it is draining, it gets no new connection
// meanwhile, so that it ends with those rows.
bool Transaction::would_keep_address_from_draining() const {
  if (usage_.terminated_count.get() == 0 || changes_.connection.has_flag(Connection::kExempt)) return false;
  if (const Connection& row = changes_.connection; !packet::is_translated_protocol(row.protocol)) {
    return row.has_flag(Connection::kTerminated) &&
           policy_.is_draining_mapping(row, row.get_local_endpoint(Side::kOutside).address,
                                       ports_.get_class());
  }
  const MappingKey key = get_mapping_key(changes_.connection);
  const auto external = state_.mappings.find(key);
  return external && state_.mappings.count_terminated(key) != 0 &&
         policy_.is_draining_mapping(changes_.connection, external->address, ports_.get_class());
}

bool Transaction::is_mapping_closed() const {
  return mode_ != CreationMode::kReplay && state_.closed_mappings.has_mapping_of(changes_.connection);
}

bool Transaction::takes_closed_block() const {
  return mode_ != CreationMode::kReplay && state_.closed_mappings.has_block(ports_.get_accessed_block());
}

packet::DropReason Transaction::judge_first_packet() {
  if (mode_ == CreationMode::kRefused) return packet::DropReason::kOverload;
  changes_.is_connection_event = ports_.get_class().logs_connections;
  changes_.connection.is_logged = changes_.is_connection_event;
  const packet::DropReason reason = check_policy(record_.input.key.side);
  return reason != packet::DropReason::kNone ? reason : charge_connection_rate();
}

packet::DropReason Transaction::admit_outbound() {
  Connection& after = changes_.connection;
  const bool is_exempt = policy_.is_exempt(after.remote_address);  // RFC 6888 REQ-6.
  if (!is_valid_destination(policy_, after.remote_address) || !admit_host(policy_, after)) {
    return packet::DropReason::kInvalidDestination;
  }
  // A reload changed the exemption: the old translation must not be revived.
  if (changes_.slot != kNoSlot && is_exempt != after.has_flag(Connection::kExempt))
    return packet::DropReason::kInvalidDestination;
  if (is_exempt) {
    after.flags |= Connection::kExempt;
    after.set_local_endpoint(Side::kOutside, after.get_local_endpoint(Side::kInside));
  }
  return packet::DropReason::kNone;
}

packet::DropReason Transaction::admit_inbound() {
  Connection& after = changes_.connection;
  const packet::FlowKey& key = record_.input.key;
  const Ipv4Address inside_address = state_.get_numbering().get_address(record_.subscriber);
  if (const auto mapping =
          policy_.find_static_mapping(Side::kOutside, key.protocol, get_local_endpoint(key))) {
    if (mapping->inside.address != inside_address) return packet::DropReason::kUnsolicited;
    after.flags |= Connection::kStatic;
    after.set_local_endpoint(Side::kInside, mapping->inside);
  } else {
    // The subscriber was found without its lock, so the block may have changed hands since.
    const std::uint32_t block = policy_.find_block(get_local_endpoint(key));
    if (block == kNoIndex || state_.pool.get_owner(block) != record_.subscriber)
      return packet::DropReason::kUnsolicited;
    const auto inside = state_.find_permitted_endpoint(record_.subscriber, key);  // RFC 4787 REQ-8.
    if (!inside) return packet::DropReason::kUnsolicited;
    after.set_local_endpoint(Side::kInside, *inside);
  }
  // An untranslated connection to an exempt destination may already have the outbound key.
  const bool has_conflict = state_.find_connection(after.get_key(Side::kInside)).slot != changes_.slot;
  return has_conflict || !is_unicast(key.remote_address) || !admit_host(policy_, after)
             ? packet::DropReason::kUnsolicited
             : packet::DropReason::kNone;
}

packet::DropReason Transaction::check_policy(Side side) {
  const Connection& after = changes_.connection;
  const ClassPolicy& subscriber_class = ports_.get_class();
  if (subscriber_class.is_removed())
    return side == Side::kInside ? packet::DropReason::kSourceNotInside : packet::DropReason::kUnsolicited;
  // A hairpin's peer was read without the lock and is not logged. A denied packet has no record to replay.
  if (mode_ == CreationMode::kReplay && policy_.is_external(after.remote_address))
    return packet::DropReason::kNone;
  rule_ =
      find_firewall_rule(policy_, subscriber_class, after, side, {after.remote_address, after.remote_port});
  if (hairpin_peer_ && !is_ipv6_id(hairpin_peer_->address))
    rule_ = std::min(rule_, find_firewall_rule(policy_, subscriber_class, after, side, *hairpin_peer_));
  return get_rule_verdict(policy_, rule_);
}

packet::DropReason Transaction::charge_connection_rate() {
  const std::uint32_t rate = ports_.get_class().max_connection_rate;
  if (rate == 0) return packet::DropReason::kNone;
  changes_.rate_arrivals_us = changes_.old_rate_arrivals_us =
      state_.subscriber_details.load(record_.subscriber).row.rate_arrivals_us;
  return try_charge_arrival(changes_.rate_arrivals_us, record_.input.key.side, rate, record_.time_ms)
             ? packet::DropReason::kNone
             : packet::DropReason::kConnectionRate;
}

// Unverified connections never outnumber the free entries, so a flood takes at most half of those that the
// other connections leave. The subscriber's own count twice, so its flood stops before the limit of the
// others. A packet that would prolong such a row is judged as if the row were new, or a flood from fixed
// sources would keep the share of an emptier table. Like the room in the table, replay takes the result from
// the record's existence.
bool Transaction::is_within_inbound_limit() const {
  if (record_.input.key.side == Side::kInside || mode_ == CreationMode::kReplay) return true;
  const bool has_row = changes_.slot != kNoSlot;
  const std::uint64_t used_count = state_.slots.get_used_count();
  if (!has_row && used_count >= policy_.get_max_connections())
    return true;  // That is DropReason::kTableFull.
  const std::uint64_t own_weight = changes_.old_connection.has_flag(Connection::kUnverified) ? 3
                                   : has_row                                                 ? 1
                                                                                             : 0;
  return used_count + state_.get_unverified_count() + usage_.count_unverified() <
         policy_.get_max_connections() + own_weight;
}

// RFC 6888 REQ-11: at a limit the packet is dropped, and nothing is evicted.
packet::DropReason Transaction::plan_insertion() {
  if (!is_within_connection_quota(ports_.get_class(), usage_, changes_.connection, record_.input.key.side))
    return packet::DropReason::kConnectionQuota;
  if (!is_within_inbound_limit()) return packet::DropReason::kInboundLimit;
  if (record_.input.key.side == Side::kInside && !changes_.connection.has_flag(Connection::kExempt)) {
    if (const packet::DropReason reason = plan_mapping(); reason != packet::DropReason::kNone) return reason;
  }
  const bool is_replay = mode_ == CreationMode::kReplay;
  if (!is_replay) record_.waits_for_disk = get_port_batch() > durable_batch_;
  if (record_.waits_for_disk) changes_.connection.flags |= Connection::kWaitsForDisk;
  return plan_slot();
}

packet::DropReason Transaction::plan_slot() {
  if (mode_ == CreationMode::kReplay) {
    changes_.slot = record_.predicted_slot;
    changes_.slot_age = record_.slot_age;
    const bool is_free = state_.connections.load(changes_.slot).row.protocol == packet::Protocol::kNone;
    return is_free ? packet::DropReason::kNone : packet::DropReason::kTableFull;
  }
  if (mode_ == CreationMode::kDryRun) {
    return state_.slots.get_used_count() < policy_.get_max_connections() ? packet::DropReason::kNone
                                                                         : packet::DropReason::kTableFull;
  }
  changes_.slot = state_.slots.allocate(writer_, policy_.get_max_connections(), open_batch_);
  if (changes_.slot == kNoSlot) return packet::DropReason::kTableFull;
  connection_guard_.adopt(changes_.slot);
  changes_.slot_age = compute_slot_age(state_.connections, changes_.slot, open_batch_);
  return packet::DropReason::kNone;
}

packet::DropReason Transaction::plan_mapping() {
  Connection& after = changes_.connection;
  const packet::FlowKey& key = record_.input.key;
  if (const auto mapping =
          policy_.find_static_mapping(Side::kInside, key.protocol, get_local_endpoint(key))) {
    after.flags |= Connection::kStatic;
    after.set_local_endpoint(Side::kOutside, mapping->external);
    return packet::DropReason::kNone;
  }
  if (!packet::is_translated_protocol(key.protocol)) return plan_shared_portless();
  if (const auto external = state_.mappings.find(get_mapping_key(after))) {  // RFC 4787 REQ-1.
    after.set_local_endpoint(Side::kOutside, *external);
    return packet::DropReason::kNone;
  }
  if (mode_ != CreationMode::kReplay &&
      state_.closed_mappings.has_added_endpoint(key.protocol, get_local_endpoint(key)))
    return packet::DropReason::kMappingRemoved;
  if (!is_within_port_quota(ports_.get_class(), usage_, after)) return packet::DropReason::kPortQuota;
  const packet::DropReason reason = ports_.plan_binding(mode_ == CreationMode::kReplay);
  after.set_local_endpoint(Side::kOutside, ports_.get_external_endpoint());
  return reason == packet::DropReason::kNone && takes_closed_block() ? packet::DropReason::kMappingRemoved
                                                                     : reason;
}

// Only the addresses tell whose an inbound packet is. A guess from ESP's SPIs could misdeliver it.
packet::DropReason Transaction::plan_shared_portless() {
  Connection& after = changes_.connection;
  if (!packet::is_shareable_protocol(after.protocol) || after.has_flag(Connection::kExtended))
    return packet::DropReason::kUnsupportedProtocol;
  const std::optional<Ipv4Address> address = ports_.plan_portless_address(mode_ == CreationMode::kReplay);
  if (!address) return packet::DropReason::kPoolExhausted;
  after.kind = ConnectionKind::kSharedPortless;
  after.set_local_endpoint(Side::kOutside, {*address});
  ports_.plan_portless_access(*address);
  return state_.find_connection(after.get_key(Side::kOutside)).slot == kNoSlot
             ? packet::DropReason::kNone
             : packet::DropReason::kRemoteInUse;
}

// A batch that is not before the one that set the new connection's external port aside for its subscriber.
BatchIndex Transaction::get_port_batch() const {
  if (const Connection& row = changes_.connection; row.has_flag(Connection::kStatic))
    return policy_.get_mapping_batch(row.protocol, row.get_local_endpoint(Side::kOutside));
  if (changes_.connection.kind == ConnectionKind::kSharedPortless)
    return kMaxBatchIndex;  // Only its own record does.
  if (ports_.has_bound_port()) return ports_.get_reservation_batch();
  if (record_.input.key.side == Side::kOutside) {
    // It needs a permission, which a connection that waits does not give.
    const auto mapping = state_.find_pcp_mapping(record_.subscriber, record_.input.key);
    return mapping ? mapping->batch : BatchIndex{0};
  }
  if (changes_.connection.has_flag(Connection::kExempt)) return 0;
  return state_.subscriber_details.load(record_.subscriber).row.unsynced_batch;
}

ConnectionChange Transaction::plan_expiry() {
  if (!find_own_connection() || changes_.old_connection.deadline_ms > record_.time_ms)
    return ConnectionChange::kNone;
  if (changes_.old_connection.get_links().binds_port) ports_.plan_unbinding();
  if (changes_.old_connection.kind == ConnectionKind::kSharedPortless) {
    ports_.plan_portless_access(changes_.old_connection.get_local_endpoint(Side::kOutside).address);
    changes_.is_connection_event = true;  // For the audit trail.
  }
  return ConnectionChange::kRemove;
}

// The connection stops at once, but keeps its port until it expires, as its last packets may still be held.
ConnectionChange Transaction::plan_termination() {
  if (!find_own_connection() || changes_.old_connection.has_flag(Connection::kTerminated))
    return ConnectionChange::kNone;
  if (changes_.old_connection.is_live(record_.time_ms)) {
    changes_.connection.deadline_ms = record_.time_ms.get_value();
  } else if (changes_.connection.kind == ConnectionKind::kFlow &&
             !policy_.is_draining_mapping(changes_.connection,
                                          changes_.connection.get_local_endpoint(Side::kOutside).address,
                                          ports_.get_class())) {
    return ConnectionChange::kNone;  // Only with a draining mapping must an expired row not be revived.
  }
  changes_.connection.flags |= Connection::kTerminated;
  return ConnectionChange::kUpdate;
}

ConnectionChange Transaction::plan_pcp_map() {
  // A request is repeated after its wait for the disks, and must then change nothing.
  constexpr std::int64_t kSlackMs = 2000;
  const auto input = std::bit_cast<PcpInput>(record_.input.tcp);
  const auto nonce = std::bit_cast<TcpTracker>(std::array<std::uint32_t, 4>{input.words[0], input.words[1]});
  const auto refuse = [this](packet::DropReason reason) {
    drop_reason_ = reason;
    return ConnectionChange::kNone;
  };
  const Connection& before = changes_.old_connection;
  Connection& after = changes_.connection;
  const bool exists = find_own_connection();
  const bool is_live = exists && before.is_live(record_.time_ms);
  if (is_live && before.tcp != nonce) return refuse(packet::DropReason::kPcpRefused);
  record_.waits_for_disk = true;
  if (input.lifetime_s == 0) return plan_termination();
  const std::int64_t lifetime_ms = std::int64_t{input.lifetime_s} * 1000;
  if (const std::int64_t excess_ms = before.get_remaining_ms(record_.time_ms) - lifetime_ms;
      is_live && excess_ms >= 0 && excess_ms <= kSlackMs)
    return ConnectionChange::kNone;

  if (!is_live && mode_ == CreationMode::kRefused) return refuse(packet::DropReason::kOverload);
  set_first_key(after, record_.input.key, record_.subscriber, ports_.get_class());
  if (const auto external = state_.mappings.find(get_mapping_key(after));
      external && policy_.is_draining_mapping(after, external->address, ports_.get_class()))
    return refuse(packet::DropReason::kAddressDraining);
  if (is_mapping_closed()) return refuse(packet::DropReason::kMappingRemoved);
  after.kind = ConnectionKind::kPcpMapping;
  after.flags = Connection::kWaitsForDisk;
  after.is_logged = 0;
  after.tcp = nonce;
  after.deadline_ms = record_.time_ms.get_value() + lifetime_ms + kSlackMs;
  drop_reason_ = charge_connection_rate();
  if (drop_reason_ == packet::DropReason::kNone && !exists) drop_reason_ = plan_insertion();
  record_.waits_for_disk = true;  // plan_insertion() considers only the port.
  if (drop_reason_ != packet::DropReason::kNone) return ConnectionChange::kNone;
  return exists ? ConnectionChange::kUpdate : ConnectionChange::kInsert;
}

ConnectionChange Transaction::plan_pcp_peer() {
  Connection& after = changes_.connection;
  if (!find_own_connection() || !after.is_live(record_.time_ms) || after.has_flag(Connection::kWaitsForDisk))
    return ConnectionChange::kNone;
  after.refresh_idle_timer(record_.time_ms, policy_.get_timeouts(after));
  return after == changes_.old_connection ? ConnectionChange::kNone : ConnectionChange::kUpdate;
}

void Transaction::apply(BatchIndex batch) {
  apply_row_changes(state_, changes_, batch, writer_);
  ports_.unlock_address();
}

}  // namespace ftnat::nat
