#include "audit/audit_cursor.h"

#include <algorithm>
#include <utility>

#include "audit/audit_format.h"

namespace ftnat::audit {
namespace {

// The events keep their time unless it needs the error bound of their old header.
void move_to_branch(BatchEvents& batch, log::BatchHeader branch_start) {
  if (get_max_error_ms(batch.header.clock_error) != 0) {
    for (nat::NatEvent& event : batch.events) event.wall_time_ms = branch_start.wall_time_ms;
  }
  branch_start.position = batch.header.position;
  branch_start.kind = batch.header.kind;
  batch.header = branch_start;
}

// Heads the connections of all batches. Release 0.5.0 stops reading at it, as at any later position.
constexpr LogPosition kConnectionListPosition{Epoch{UINT64_MAX}, 0};

struct HeldConnection {
  BatchIndex batch;
  Ipv6Address ipv6_host;
  std::array<Ipv4Address, 3> addresses;  // These two are inside, external and remote.
  std::array<std::uint16_t, 3> ports;
  packet::Protocol protocol;
  std::uint8_t is_inbound;
  std::uint32_t prefix_length;
};
static_assert(sizeof(HeldConnection) == 48 && std::has_unique_object_representations_v<HeldConnection>);

HeldConnection pack_connection(BatchIndex batch, const nat::ConnectionEvent& event) {
  return {batch,
          event.ipv6_host,
          {event.inside.address, event.external.address, event.remote.address},
          {event.inside.port, event.external.port, event.remote.port},
          event.protocol,
          static_cast<std::uint8_t>(event.is_inbound),
          event.prefix_length};
}

void decode_connections(Bytes bytes, std::vector<BatchEvents>& batches) {
  auto batch = batches.begin();
  for (const HeldConnection& held :
       consume_elements<HeldConnection>(bytes, bytes.size() / sizeof(HeldConnection))) {
    while (batch != batches.end() && batch->header.position.batch != held.batch) ++batch;
    if (batch == batches.end()) return;
    batch->connections.push_back({batch->header.wall_time_ms,
                                  held.ipv6_host,
                                  {held.addresses[0], held.ports[0]},
                                  {held.addresses[1], held.ports[1]},
                                  {held.addresses[2], held.ports[2]},
                                  held.protocol,
                                  held.is_inbound != 0,
                                  static_cast<std::uint8_t>(held.prefix_length)});
  }
}

std::vector<BatchEvents> decode_batches(Bytes bytes, LogPosition last_position) {
  std::vector<BatchEvents> batches;
  while (bytes.size() >= sizeof(log::BatchHeader) + sizeof(std::uint64_t)) {
    const log::BatchHeader header = consume_elements<log::BatchHeader>(bytes, 1)[0];
    const std::uint64_t event_count = consume_elements<std::uint64_t>(bytes, 1)[0];
    if (event_count > bytes.size() / sizeof(nat::PackedEvent)) break;
    if (header.position == kConnectionListPosition) {
      decode_connections(bytes, batches);
      break;
    }
    batches.push_back({header, std::vector<nat::NatEvent>(event_count)});
    for (nat::NatEvent& event : batches.back().events) event = consume_event(bytes);
  }
  const auto is_later = [&](const BatchEvents& batch) { return batch.header.position > last_position; };
  batches.erase(std::ranges::find_if(batches, is_later), batches.end());
  return batches;
}

std::uint64_t find_max_branch_id(std::uint64_t branch_id, const std::vector<BatchEvents>& batches) {
  for (const BatchEvents& batch : batches) branch_id = std::max(branch_id, batch.header.get_branch_id());
  return branch_id;
}

}  // namespace

std::uint64_t AuditCursor::get_max_branch_id() const {
  const std::scoped_lock lock(mutex_);
  return max_branch_id_;
}

std::optional<Epoch> AuditCursor::infer_predecessor_branch(const log::BatchHeader& header) const {
  const std::scoped_lock lock(mutex_);
  if (!header.follows_recovery() || range_.branch_id != 0 || held_batches_.empty()) return std::nullopt;
  // A branch begins only with an epoch.
  const log::BatchHeader& next = held_batches_.front().header;
  if (next.position.epoch != range_.last.epoch || next.get_branch_id() == 0) return std::nullopt;
  return Epoch{next.get_branch_id()};
}

std::vector<BatchEvents> AuditCursor::advance_to(const log::BatchHeader& header) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(range_.branch_id, header.get_branch_id()) != header.get_branch_id())
    range_.first = header.position;
  range_.last = header.position;
  max_branch_id_ = std::max(max_branch_id_, range_.branch_id);
  // A recovery commits a tail in whose place the old branch may have committed other batches.
  if (header.follows_recovery()) {
    for (BatchEvents& batch : held_batches_) move_to_branch(batch, header);
  }
  return std::exchange(held_batches_, {});
}

void AuditCursor::hold_batch(BatchEvents batch) {
  const std::scoped_lock lock(mutex_);
  max_branch_id_ = std::max(max_branch_id_, batch.header.get_branch_id());
  held_batches_.push_back(std::move(batch));
}

LogPosition AuditCursor::skip_to(LogPosition position, bool is_from_disk) {
  const std::scoped_lock lock(mutex_);
  if (!is_from_disk ||
      position != (held_batches_.empty() ? range_.last : held_batches_.back().header.position)) {
    held_batches_.clear();
    range_ = {position, position};
  }
  return get_trail_position(range_.last, range_.branch_id);
}

std::optional<LogPosition> AuditCursor::adopt_held_batches(
    Bytes bytes, const std::function<void(const BatchEvents&)>& visit_batch) {
  const std::scoped_lock lock(mutex_);
  if (bytes.size() < sizeof(BranchRange) || range_.first != range_.last || range_.branch_id != 0 ||
      !held_batches_.empty())
    return std::nullopt;
  BranchRange range = consume_elements<BranchRange>(bytes, 1)[0];
  std::vector<BatchEvents> batches = decode_batches(bytes, range_.last);
  max_branch_id_ = std::max(max_branch_id_, find_max_branch_id(range.branch_id, batches));
  // Without a held batch, only this tells the receiver the parent of a recovery's branch.
  if ((batches.empty() ? range.last : batches.back().header.position) != range_.last) return std::nullopt;
  std::ranges::for_each(batches, visit_batch);
  // For a recovery among them, this does what infer_predecessor_branch() and advance_to() do on the sender.
  for (auto batch = batches.rbegin(); batches.rend() - batch > 1; ++batch) {
    if (!batch->header.follows_recovery()) continue;
    if (range.branch_id == 0 && batches.front().header.position.epoch == range.last.epoch)
      range.branch_id = batches.front().header.get_branch_id();
    std::for_each(batch + 1, batches.rend(), [&](BatchEvents& held) { move_to_branch(held, batch->header); });
    break;
  }
  range_.last = range.last;
  range_.branch_id = range.branch_id;
  held_batches_ = std::move(batches);
  return get_trail_position(range_.last, range_.branch_id);
}

// BranchRange | for each held batch: BatchHeader | event count | PackedEvent...
// If they have connections, then: a header with kConnectionListPosition | 0 | HeldConnection...
std::vector<std::uint8_t> AuditCursor::encode_state(std::span<const BatchEvents> later_batches) const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::uint8_t> bytes;
  append_elements(std::vector{range_}, bytes);
  std::vector<HeldConnection> connections;
  const auto append_batch = [&](const BatchEvents& batch) {
    append_elements(std::vector{batch.header}, bytes);
    append_elements(std::vector<std::uint64_t>{batch.events.size()}, bytes);
    for (const nat::NatEvent& event : batch.events) append_event(event, bytes);
    for (const nat::ConnectionEvent& event : batch.connections)
      connections.push_back(pack_connection(batch.header.position.batch, event));
  };
  std::ranges::for_each(held_batches_, append_batch);
  std::ranges::for_each(later_batches, append_batch);
  if (!connections.empty()) append_batch({{.position = kConnectionListPosition}});
  append_elements(connections, bytes);
  return bytes;
}

void AuditCursor::restore_state(Bytes bytes, LogPosition position) {
  if (bytes.size() < sizeof(BranchRange)) return;
  BranchRange range = consume_elements<BranchRange>(bytes, 1)[0];
  std::vector<BatchEvents> batches = decode_batches(bytes, position);
  // A periodic snapshot is older than the cursor that was saved with it.
  if (range.first <= position && position <= range.last) range.last = position;
  const std::scoped_lock lock(mutex_);
  range_ = range;
  max_branch_id_ = std::max(max_branch_id_, find_max_branch_id(range.branch_id, batches));
  held_batches_ = std::move(batches);
}

}  // namespace ftnat::audit
