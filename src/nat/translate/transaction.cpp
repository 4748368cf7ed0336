#include "nat/translate/transaction.h"

#include "nat/state/row_links.h"
#include "nat/translate/admission.h"
#include "nat/translate/connection_update.h"
#include "nat/translate/hairpin.h"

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
    case RecordType::kRemoteHostRest:
      changes_.connection_change = plan_remote_host_rest();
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
      !before.is_steady(record_.input, record_.time_ms, policy_.get_timeouts(before)) &&
      !(Connection::is_reset_demotion(record_.input) && reads_only_its_row(record_, before)))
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
    // Logs up to 0.3.0 would fail this check.
    if (mode_ != CreationMode::kReplay && before.is_live(record_.time_ms)) {
      drop_reason_ = judge_waiting_row();
      if (drop_reason_ != packet::DropReason::kNone) return plan_refused_row_end();
    }
    after.flags &= ~Connection::kWaitsForDisk;
    take_present_class();
  }
  if (exists && before.is_live(record_.time_ms)) {
    if (before.has_flag(Connection::kUnverified) && TcpTracker::is_opening_segment(record_.input.tcp) &&
        !is_within_inbound_limit()) {
      drop_reason_ = packet::DropReason::kInboundLimit;
      return ConnectionChange::kNone;
    }
    if (before.is_reopened_by(record_.input)) return plan_reopening();
    const Connection old_row = after;
    drop_reason_ = advance_connection();
    // The subscriber has accepted an inbound SYN on a row that was still established.
    if (after.has_flag(Connection::kUnverified) && !before.has_flag(Connection::kUnverified)) {
      after = old_row;
      take_present_class();
      drop_reason_ = advance_connection();
    }
    return after == before ? ConnectionChange::kNone : ConnectionChange::kUpdate;
  }
  // A connection that is past its deadline but not yet removed is judged as a new one, and keeps its mapping.
  drop_reason_ = plan_opening();
  if (drop_reason_ == packet::DropReason::kNone && !is_within_inbound_limit())
    drop_reason_ = packet::DropReason::kInboundLimit;
  if (drop_reason_ == packet::DropReason::kNone && !exists) drop_reason_ = plan_insertion();
  if (drop_reason_ != packet::DropReason::kNone) return ConnectionChange::kNone;
  return exists ? ConnectionChange::kUpdate : ConnectionChange::kInsert;
}

packet::DropReason Transaction::advance_connection() {
  const packet::FlowInput& input = record_.input;
  const bool has_pcp_mapping =
      input.key.side == Side::kOutside && TcpTracker::is_opening_segment(input.tcp) &&
      changes_.connection.get_links().binds_port && state_.find_pcp_mapping(record_.subscriber, input.key);
  return changes_.connection.advance(input, record_.time_ms, policy_.get_timeouts(changes_.connection),
                                     has_pcp_mapping);
}

// No packet of the row has left, so the policy in force must admit it too. Its insertion has counted the
// rule's hit, and has passed the limits.
packet::DropReason Transaction::judge_waiting_row() {
  const Connection& row = changes_.connection;
  const Side opener = row.has_flag(Connection::kHasOutbound) ? Side::kInside : Side::kOutside;
  if (opener == Side::kInside && has_obsolete_exemption()) return packet::DropReason::kInvalidDestination;
  packet::DropReason reason =
      judge_by_rules(policy_, get_connection_class(), row, opener, hairpin_peer_, rule_);
  if (reason == packet::DropReason::kNone) reason = judge_hairpin(opener);
  if (reason == packet::DropReason::kNone) rule_ = kNoIndex;
  return reason;
}

ConnectionChange Transaction::plan_reopening() {
  Connection& after = changes_.connection;
  const Side side = record_.input.key.side;
  // An inbound SYN may be forged, so it changes no established connection's class and ends no row.
  if (side == Side::kInside || after.tcp.get_phase() != TcpPhase::kEstablished) take_present_class();
  // The PEER nonce of a connection that has closed.
  if (after.tcp.get_phase() == TcpPhase::kClosed && !after.tcp.is_reset()) after.auxiliary = 0;
  drop_reason_ = advance_connection();
  if (drop_reason_ != packet::DropReason::kNone) return ConnectionChange::kNone;
  drop_reason_ = judge_first_packet();
  if (drop_reason_ == packet::DropReason::kNone)
    return after == changes_.old_connection ? ConnectionChange::kNone : ConnectionChange::kUpdate;
  // The retransmission gets a new row once this one is removed. A duplicate leaves its connection
  // established.
  const bool replaces_connection = side == Side::kInside && after.tcp.get_phase() != TcpPhase::kEstablished;
  return replaces_connection && (has_obsolete_exemption() || has_obsolete_filtering())
             ? plan_refused_row_end()
             : ConnectionChange::kNone;
}

// The refusal is logged as a termination, so replay needs no check.
ConnectionChange Transaction::plan_refused_row_end() {
  record_.type = RecordType::kTermination;
  record_.input = {changes_.old_connection.get_key(Side::kInside)};
  return plan_termination();
}

packet::DropReason Transaction::plan_opening() {
  Connection& after = changes_.connection;
  const packet::FlowInput& input = record_.input;
  const Endpoint local = get_local_endpoint(input.key);
  if (input.key.side == Side::kOutside) {
    if (!plan_inside_endpoint()) return packet::DropReason::kUnsolicited;
  } else {
    after.set_local_endpoint(Side::kInside, local);
    if (changes_.slot == kNoSlot && policy_.is_exempt(input.key.remote_address)) {  // RFC 6888 REQ-6.
      after.flags |= Connection::kExempt;
      after.set_local_endpoint(Side::kOutside, local);
    }
  }
  set_first_key(after, input.key, record_.subscriber, get_connection_class());
  if (changes_.slot != kNoSlot) take_present_class();
  after.open(input, record_.time_ms, policy_.get_timeouts(after));
  return judge_first_packet();
}

void Transaction::take_present_class() {
  const ClassPolicy& connection_class = get_connection_class();
  if (connection_class.is_removed()) return;
  changes_.connection.class_index = connection_class.index;
  if (can_change_filtering(policy_))
    changes_.connection.filtering = static_cast<std::uint8_t>(connection_class.filtering);
}

const ClassPolicy& Transaction::get_connection_class() {
  const ClassPolicy& subscriber_class = ports_.get_class();
  if (has_assumed_class_) return subscriber_class;
  return state_.find_connection_class(
      record_.subscriber, changes_.connection.get_local_endpoint(Side::kInside).address, subscriber_class);
}

// Terminated rows keep their mapping until they are removed. If it is draining, it gets no new connection
// meanwhile, so that it ends with those rows.
bool Transaction::would_keep_address_from_draining() const {
  if (usage_.terminated_count.get() == 0 || changes_.connection.has_flag(Connection::kExempt)) return false;
  if (const Connection& row = changes_.connection; !packet::is_translated_protocol(row.protocol)) {
    return changes_.old_connection.has_flag(Connection::kTerminated) &&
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
  Connection& after = changes_.connection;
  const Side opener = record_.input.key.side;
  if (const packet::DropReason reason = check_remote_address(opener); reason != packet::DropReason::kNone)
    return reason;
  if (after.protocol == packet::Protocol::kTcp && !TcpTracker::is_opening_segment(record_.input.tcp))
    return packet::DropReason::kTcpNoState;
  const bool has_row = changes_.slot != kNoSlot;
  // A row's exemption never changes, nor its filtering at format level 0. So it gets no connection for which
  // a new row would differ.
  if (has_row && has_obsolete_exemption()) {
    if (opener == Side::kInside) return packet::DropReason::kInvalidDestination;
    if (after.has_flag(Connection::kExempt)) return packet::DropReason::kUnsolicited;
  }
  if (has_row && has_obsolete_filtering()) return packet::DropReason::kMappingRemoved;
  if (would_keep_address_from_draining()) return packet::DropReason::kAddressDraining;
  if (is_mapping_closed()) return packet::DropReason::kMappingRemoved;
  if (mode_ == CreationMode::kRefused) return packet::DropReason::kOverload;
  // A hairpin's peer was read without the lock and is not logged. A denied packet has no record to replay.
  packet::DropReason reason = plan_admission(/*skips_rules=*/mode_ == CreationMode::kReplay &&
                                             policy_.is_external(after.remote_address));
  if (reason == packet::DropReason::kNone && has_row) reason = judge_hairpin(opener);
  if (reason != packet::DropReason::kNone) return reason;
  changes_.is_connection_event = get_connection_class().logs_connections;
  after.is_logged = changes_.is_connection_event;
  return packet::DropReason::kNone;
}

packet::DropReason Transaction::plan_admission(bool skips_rules) {
  const packet::DropReason reason = admit_connection(
      policy_,
      {changes_.connection, changes_.old_connection, ports_.get_class(), get_connection_class(), usage_,
       record_.input.key.side, record_.time_ms, hairpin_peer_, skips_rules},
      rule_, [this]() -> RateArrivals& { return edit_rate_arrivals(); });
  const bool keeps_port = changes_.slot != kNoSlot && changes_.old_connection.get_links().binds_port;
  return reason == packet::DropReason::kNone && keeps_port && would_keep_port_beyond_quota()
             ? packet::DropReason::kPortQuota
             : reason;
}

RateArrivals& Transaction::edit_rate_arrivals() {
  return changes_.rate_arrivals_us = changes_.old_rate_arrivals_us =
             state_.subscriber_details.load(record_.subscriber).row.rate_arrivals_us;
}

// A dynamic mapping whose other connections are all ended counts as a new one.
bool Transaction::would_keep_port_beyond_quota() const {
  return !is_within_port_quota(ports_.get_class(), usage_, changes_.connection, /*own_count=*/1) &&
         !is_mapping_shared();
}

// Whether the planned row's mapping has another row that is not terminated.
bool Transaction::is_mapping_shared() const {
  const MappingKey key = get_mapping_key(changes_.connection);
  const bool has_own_row =
      changes_.slot != kNoSlot && !changes_.old_connection.has_flag(Connection::kTerminated);
  return state_.mappings.count_references(key) >
         state_.mappings.count_terminated(key) + (has_own_row ? 1 : 0);
}

packet::DropReason Transaction::check_remote_address(Side opener) {
  Connection& row = changes_.connection;
  if (opener == Side::kInside) {
    return is_valid_destination(policy_, row.remote_address) && admit_host(policy_, row)
               ? packet::DropReason::kNone
               : packet::DropReason::kInvalidDestination;
  }
  if (policy_.is_inside(row.remote_address) && !row.has_flag(Connection::kExempt))
    return packet::DropReason::kInsideSourceFromOutside;
  return is_unicast(row.remote_address) && admit_host(policy_, row) ? packet::DropReason::kNone
                                                                    : packet::DropReason::kUnsolicited;
}

bool Transaction::has_obsolete_exemption() const {
  const Connection& row = changes_.old_connection;
  return row.has_flag(Connection::kExempt) != policy_.is_exempt(row.remote_address);
}

// For format level 0. A refusal would hit a live flow (P2) in two cases, in which the row keeps its
// filtering: a TCP connection that is not closed, and an inbound packet on an expired row of a mapping that
// is in use.
bool Transaction::has_obsolete_filtering() {
  const Connection& row = changes_.old_connection;
  const ClassPolicy& connection_class = get_connection_class();
  if (can_change_filtering(policy_) || !row.uses_filtering() ||
      row.get_filtering() == connection_class.filtering || connection_class.is_removed())
    return false;
  if (row.is_live(record_.time_ms)) return row.tcp.get_phase() == TcpPhase::kClosed;
  return record_.input.key.side == Side::kInside || row.has_flag(Connection::kTerminated) ||
         !is_mapping_shared();
}

// A hairpin's first row may be older than its peer, who is then unknown. So the opening of the second row
// judges both, with the inside endpoints that they have. The planned row has its external endpoint.
packet::DropReason Transaction::judge_hairpin(Side opener) {
  const Connection& row = changes_.connection;
  if (mode_ == CreationMode::kReplay || !needs_hairpin_rules(policy_, row.remote_address))
    return packet::DropReason::kNone;
  packet::FlowInput other_input = record_.input;
  other_input.key = make_other_leg_key(row);
  // A hairpin to its sender's own external endpoint has one row for both legs.
  const bool is_own_peer = row.has_key(other_input.key);
  const auto [slot, version] = state_.find_connection(other_input.key);
  const Connection& other = is_own_peer ? row : version.row;
  // Without a live row, the inbound leg is an opening too, and judges both rows.
  if (!is_own_peer && (slot == kNoSlot || !other.is_live(record_.time_ms))) return packet::DropReason::kNone;
  const Endpoint other_inside = other.get_local_endpoint(Side::kInside);
  std::uint32_t rule = kNoIndex;
  packet::DropReason reason =
      judge_by_rules(policy_, get_connection_class(), row, opener, other_inside, rule);
  if (reason == packet::DropReason::kNone && !is_own_peer) {
    const ClassPolicy& other_class = state_.find_connection_class(other.subscriber, other_inside.address,
                                                                  state_.find_class(other.subscriber));
    // The sender's row is judged as outbound, however it opened.
    const Side other_opener = opener == Side::kOutside            ? Side::kInside
                              : other.is_reopened_by(other_input) ? Side::kOutside
                                                                  : other.get_opener();
    reason = judge_by_rules(policy_, other_class, other, other_opener, row.get_local_endpoint(Side::kInside),
                            rule);
    if (other_class.is_removed()) return packet::DropReason::kUnsolicited;
  }
  if (reason != packet::DropReason::kNone) rule_ = rule;
  return reason;
}

// Returns false if no mapping admits the inbound packet.
bool Transaction::plan_inside_endpoint() {
  Connection& after = changes_.connection;
  const packet::FlowKey& key = record_.input.key;
  std::optional<Endpoint> inside;
  if (const auto mapping =
          policy_.find_static_mapping(Side::kOutside, key.protocol, get_local_endpoint(key))) {
    if (mapping->inside.address != state_.get_numbering().get_address(record_.subscriber)) return false;
    after.flags |= Connection::kStatic;
    inside = mapping->inside;
  } else {
    // The subscriber was found without its lock, so the block may have changed hands since.
    const std::uint32_t block = policy_.find_block(get_local_endpoint(key));
    if (block == kNoIndex || state_.pool.get_owner(block) != record_.subscriber) return false;
    inside = state_.find_permitted_endpoint(record_.subscriber, key);  // RFC 4787 REQ-8.
    if (!inside) return false;
  }
  after.set_local_endpoint(Side::kInside, *inside);
  // An untranslated connection to an exempt destination may already have the outbound key.
  const packet::FlowKey outbound_key =
      packet::make_flow_key(*inside, {key.remote_address, key.remote_port}, key.protocol, Side::kInside);
  return state_.find_connection(outbound_key).slot == changes_.slot;
}

// Unverified connections never outnumber the free entries, so a flood takes at most half of those that the
// other connections leave. The subscriber's own count twice, so its flood stops before the limit of the
// others. A flood of many subscribers stops at three sevenths, since the rest is for each one's first few. A
// packet that would prolong such a row is judged as if the row were new, or a flood from fixed sources would
// keep the share of an emptier table. Like the room in the table, replay takes the result from the record's
// existence.
bool Transaction::is_within_inbound_limit() const {
  if (record_.input.key.side == Side::kInside || mode_ == CreationMode::kReplay) return true;
  const bool has_row = changes_.slot != kNoSlot;
  const std::uint64_t used_count = state_.slots.get_used_count();
  if (!has_row && used_count >= policy_.get_max_connections())
    return true;  // That is DropReason::kTableFull.
  const std::uint64_t own_weight = changes_.old_connection.has_flag(Connection::kUnverified) ? 3
                                   : has_row                                                 ? 1
                                                                                             : 0;
  constexpr std::uint64_t kPreferredCount = 8;
  const std::uint64_t max_count = policy_.get_max_connections();
  const std::uint64_t own_count = usage_.count_unverified();
  const std::uint64_t kept_count =
      own_count < kPreferredCount ? own_count
                                  : std::max(own_count, (max_count - std::min(max_count, used_count)) / 4);
  return used_count + state_.get_unverified_count() + kept_count < max_count + own_weight;
}

packet::DropReason Transaction::plan_insertion() {
  const Side opener = record_.input.key.side;
  if (opener == Side::kInside && !changes_.connection.has_flag(Connection::kExempt)) {
    if (const packet::DropReason reason = plan_mapping(); reason != packet::DropReason::kNone) return reason;
  }
  if (const packet::DropReason reason = judge_hairpin(opener); reason != packet::DropReason::kNone)
    return reason;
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
  // A rest precedes the removal of its connection, for which a reload may wait.
  changes_.slot = record_.type == RecordType::kRemoteHostRest
                      ? state_.slots.allocate_replacement(writer_, policy_.get_max_connections(), open_batch_)
                      : state_.slots.allocate(writer_, policy_.get_max_connections(), open_batch_);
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
  const bool has_ports = packet::is_translated_protocol(key.protocol);
  if (const auto external = has_ports ? state_.mappings.find(get_mapping_key(after)) : std::nullopt) {
    after.set_local_endpoint(Side::kOutside, *external);  // RFC 4787 REQ-1.
    return would_keep_port_beyond_quota() ? packet::DropReason::kPortQuota : packet::DropReason::kNone;
  }
  if (mode_ != CreationMode::kReplay &&
      state_.closed_mappings.has_added_endpoint(Side::kInside, key.protocol, get_local_endpoint(key)))
    return packet::DropReason::kMappingRemoved;
  if (!has_ports) return plan_shared_portless();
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
  if (mode_ != CreationMode::kReplay &&
      state_.closed_mappings.has_added_endpoint(Side::kOutside, after.protocol, {*address}))
    return packet::DropReason::kMappingRemoved;
  after.kind = ConnectionKind::kSharedPortless;
  after.set_local_endpoint(Side::kOutside, {*address});
  ports_.plan_portless_access(*address);
  const packet::FlowKey outside_key = after.get_key(Side::kOutside);
  if (state_.find_connection(outside_key).slot != kNoSlot) return packet::DropReason::kRemoteInUse;
  if (mode_ == CreationMode::kReplay) return packet::DropReason::kNone;
  // A rest is inserted before its connection is removed under the address's lock.
  const auto [slot, rest] = state_.find_connection(make_rest_key(outside_key, *address));
  return slot != kNoSlot && rest.row.subscriber != record_.subscriber &&
                 record_.time_ms < rest.row.deadline_ms
             ? packet::DropReason::kRemoteInUse
             : packet::DropReason::kNone;
}

ConnectionChange Transaction::plan_remote_host_rest() {
  Connection& after = changes_.connection;
  if (find_own_connection()) {
    if (record_.time_ms <= after.deadline_ms) return ConnectionChange::kNone;
    after.deadline_ms = record_.time_ms.get_value();
    return ConnectionChange::kUpdate;
  }
  const packet::FlowKey& key = record_.input.key;
  const Ipv4Address external_address{std::uint32_t{key.local_port} << 16 | key.remote_port};
  after = {{key.local_address, external_address},
           {key.local_port, key.local_port},
           key.remote_address,
           key.remote_port,
           key.protocol,
           Connection::kTerminated,
           record_.subscriber};
  after.kind = ConnectionKind::kRemoteHostRest;
  after.deadline_ms = record_.time_ms.get_value();
  // The previous subscriber's rest may not be removed yet.
  const bool is_possible = is_valid_shared_portless(state_, after) &&
                           (mode_ == CreationMode::kReplay ||
                            state_.find_connection(after.get_key(Side::kOutside)).slot == kNoSlot);
  return is_possible && plan_slot() == packet::DropReason::kNone ? ConnectionChange::kInsert
                                                                 : ConnectionChange::kNone;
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
  if (!is_live) {
    drop_reason_ = plan_admission(/*skips_rules=*/true);  // They judge each connection of the mapping.
  } else if (const std::uint32_t rate = ports_.get_class().max_connection_rate;
             rate != 0 && !try_charge_arrival(edit_rate_arrivals(), Side::kInside, rate, record_.time_ms)) {
    drop_reason_ = packet::DropReason::kConnectionRate;
  }
  if (drop_reason_ == packet::DropReason::kNone && !exists) drop_reason_ = plan_insertion();
  record_.waits_for_disk = true;  // plan_insertion() considers only the port.
  if (drop_reason_ != packet::DropReason::kNone) return ConnectionChange::kNone;
  return exists ? ConnectionChange::kUpdate : ConnectionChange::kInsert;
}

ConnectionChange Transaction::plan_pcp_peer() {
  Connection& after = changes_.connection;
  if (!find_own_connection() || !after.is_live(record_.time_ms) || after.has_flag(Connection::kWaitsForDisk))
    return ConnectionChange::kNone;
  const auto input = std::bit_cast<PcpInput>(record_.input.tcp);
  if (policy_.get_data().format_level >= 1 && after.can_store_peer_nonce() && after.get_peer_nonce() == 0)
    after.set_peer_nonce(input.get_peer_nonce());
  if (input.lifetime_s > after.get_remaining_ms(record_.time_ms) / 1000)
    after.refresh_idle_timer(record_.time_ms, policy_.get_timeouts(after));
  return after == changes_.old_connection ? ConnectionChange::kNone : ConnectionChange::kUpdate;
}

void Transaction::apply(BatchIndex batch) {
  apply_row_changes(state_, changes_, batch, writer_);
  ports_.unlock_address();
}

}  // namespace ftnat::nat
