#include "audit/ipfix_encoder.h"

#include <fixbuf/public.h>

#include <algorithm>
#include <array>
#include <set>
#include <stdexcept>
#include <vector>

#include "base/clock.h"
#include "base/errors.h"

namespace ftnat::audit {
namespace {

constexpr MonotonicNs kUdpTemplateIntervalNs = 10 * kSecondNs;

// The template identifiers. libfixbuf converts from the internal template to each of the others.
enum TemplateId : std::uint16_t {
  kBlock = 256,
  kMapping,
  kNoAddress,
  kNoPort,
  kSubscriberQuota,
  kTableQuota,
  kMappingRange,
  kIpv6Block,
  kIpv6NoPort,
  kIpv6SubscriberQuota,
  kAssignment,
  kPortless,
  kInternal,
  // Of connection records.
  kNat44Session = 300,
  kNat64Session,
  kInternalSession
};

// A record whose time is inexact has the template with this much higher an ID, which adds absoluteError.
constexpr int kInexactTemplateOffset = 256;
// Fewer of those fit into a message.
constexpr std::size_t kMaxInexactEventCount = EventEncoder::kMaxEventCount / 2;
constexpr const char* kErrorElementName = "absoluteError";

// Values of natEvent and natQuotaExceededEvent.
constexpr std::uint8_t kAddressesExhausted = 3;
constexpr std::uint8_t kNat44SessionCreate = 4;
constexpr std::uint8_t kNat44SessionDelete = 5;
constexpr std::uint8_t kNat64SessionCreate = 6;
constexpr std::uint8_t kBibCreate = 8;
constexpr std::uint8_t kBibDelete = 9;
constexpr std::uint8_t kPortsExhausted = 12;
constexpr std::uint8_t kQuotaExceeded = 13;
constexpr std::uint8_t kAddressBindingCreate = 14;
constexpr std::uint8_t kAddressBindingDelete = 15;
constexpr std::uint8_t kBlockAllocation = 16;
constexpr std::uint8_t kBlockDeallocation = 17;
constexpr std::uint32_t kMaxSessionEntries = 1;
constexpr std::uint32_t kMaxEntriesPerUser = 3;

struct Record {
  std::uint64_t time_ms;
  double time_error_ms;
  std::uint32_t inside_address;
  std::uint32_t first_subscriber;
  std::uint32_t external_address;
  std::uint32_t remote_address;
  std::uint32_t quota_event;
  std::uint32_t max_session_entries;
  std::uint32_t max_entries_per_user;
  std::uint32_t pool_id;
  std::uint16_t first_port;
  std::uint16_t last_port;
  std::uint16_t assigned_block_size;
  std::uint16_t external_port;
  std::uint8_t nat_event;
  std::uint8_t protocol;
  std::array<std::uint8_t, 16> prefix;
  std::uint8_t prefix_length;
};
static_assert(offsetof(Record, prefix_length) == 74);

struct Element {
  const char* name;
  std::uint16_t size_bytes;
  std::vector<TemplateId> templates;  // Empty: all.
};

// In the order of Record's fields.
const std::vector<Element> kElements = {
    {"observationTimeMilliseconds", 8, {}},
    {kErrorElementName, 8, {}},
    {"sourceIPv4Address", 4, {kPortless, kBlock, kMapping, kNoPort, kSubscriberQuota, kMappingRange}},
    // Not sourceIPv4Address, or a collector would attribute all of the ports to that one subscriber.
    {"sourceIPv4Prefix", 4, {kAssignment}},
    {"postNATSourceIPv4Address",
     4,
     {kPortless, kAssignment, kBlock, kMapping, kNoPort, kMappingRange, kIpv6Block, kIpv6NoPort}},
    {"destinationIPv4Address", 4, {kPortless}},
    {"natQuotaExceededEvent", 4, {kSubscriberQuota, kTableQuota, kIpv6SubscriberQuota}},
    {"maxSessionEntries", 4, {kTableQuota}},
    {"maxEntriesPerUser", 4, {kSubscriberQuota, kIpv6SubscriberQuota}},
    {"natPoolId", 4, {kNoAddress}},
    {"portRangeStart", 2, {kAssignment, kBlock, kMappingRange, kIpv6Block}},
    {"portRangeEnd", 2, {kAssignment, kBlock, kMappingRange, kIpv6Block}},
    {"portRangeNumPorts", 2, {kAssignment}},
    {"postNAPTSourceTransportPort", 2, {kMapping}},
    {"natEvent", 1, {}},
    {"protocolIdentifier", 1, {kPortless, kMapping, kNoPort, kMappingRange, kIpv6NoPort}},
    {"sourceIPv6Address", 16, {kIpv6Block, kIpv6NoPort, kIpv6SubscriberQuota}},
    {"sourceIPv6PrefixLength", 1, {kIpv6Block, kIpv6NoPort, kIpv6SubscriberQuota}},
};

struct SessionRecord {
  std::uint64_t time_ms;
  double time_error_ms;
  std::array<std::uint8_t, 16> ipv6_host;
  std::uint32_t inside_address;
  std::uint32_t external_address;
  std::array<std::uint32_t, 2> remote_addresses;  // Equal, like the two ports.
  std::uint16_t inside_port;
  std::uint16_t external_port;
  std::array<std::uint16_t, 2> remote_ports;
  std::uint8_t nat_event;
  std::uint8_t protocol;
  std::uint8_t originating_realm;  // 1: the inside. 2: the outside.
};

// Of RFC 8158. The source is the subscriber's end, whichever end has opened the connection.
const std::vector<Element> kSessionElements = {
    {"observationTimeMilliseconds", 8, {}},
    {kErrorElementName, 8, {}},
    {"sourceIPv6Address", 16, {kNat64Session}},
    {"sourceIPv4Address", 4, {kNat44Session}},
    {"postNATSourceIPv4Address", 4, {}},
    {"destinationIPv4Address", 4, {kNat44Session}},
    {"postNATDestinationIPv4Address", 4, {kNat64Session}},
    {"sourceTransportPort", 2, {}},
    {"postNAPTSourceTransportPort", 2, {}},
    {"destinationTransportPort", 2, {kNat44Session}},
    {"postNAPTDestinationTransportPort", 2, {kNat64Session}},
    {"natEvent", 1, {}},
    {"protocolIdentifier", 1, {}},
    {"natOriginatingAddressRealm", 1, {}},
};

struct EventType {
  TemplateId template_id;
  std::uint8_t nat_event;
  std::uint32_t quota_event = 0;
};

EventType get_event_type(const nat::NatEvent& event) {
  if (event.has_remote())
    return {kPortless,
            event.kind == nat::NatEventKind::kPortsAllocated ? kNat44SessionCreate : kNat44SessionDelete};
  if (event.assigned_block_size != 0)
    return {kAssignment,
            event.kind == nat::NatEventKind::kPortsAllocated ? kAddressBindingCreate : kAddressBindingDelete};
  const bool is_block = event.protocol == packet::Protocol::kNone;
  const bool is_mapping = !is_block && event.first_port == event.last_port;
  const bool is_ipv6 = event.get_subscriber().is_ipv6();
  const TemplateId range_template = is_ipv6 ? kIpv6Block : is_block ? kBlock : kMappingRange;
  switch (event.kind) {
    case nat::NatEventKind::kPortsAllocated:
      return is_mapping ? EventType{kMapping, kBibCreate} : EventType{range_template, kBlockAllocation};
    case nat::NatEventKind::kPortsReleased:
      return is_mapping ? EventType{kMapping, kBibDelete} : EventType{range_template, kBlockDeallocation};
    case nat::NatEventKind::kPoolExhausted:
      return {kNoAddress, kAddressesExhausted};
    case nat::NatEventKind::kAddressExhausted:
      return {is_ipv6 ? kIpv6NoPort : kNoPort, kPortsExhausted};
    case nat::NatEventKind::kPortQuotaExceeded:
    case nat::NatEventKind::kConnectionQuotaExceeded:
      return {is_ipv6 ? kIpv6SubscriberQuota : kSubscriberQuota, kQuotaExceeded, kMaxEntriesPerUser};
    default:
      break;
  }
  FTNAT_ASSERT(event.kind == nat::NatEventKind::kTableFull);
  return {kTableQuota, kQuotaExceeded, kMaxSessionEntries};
}

}  // namespace

struct IpfixEncoder::Session {
  std::array<std::uint8_t, 1472> message;
  std::unique_ptr<fbInfoModel_t, void (*)(fbInfoModel_t*)> model{fbInfoModelAlloc(), fbInfoModelFree};
  fbSession_t* session = fbSessionAlloc(model.get());  // `buffer` owns this and the exporter.
  fbExporter_t* exporter = fbExporterAllocBuffer(message.data(), message.size());
  std::unique_ptr<fBuf_t, void (*)(fBuf_t*)> buffer{nullptr, fBufFree};
  GError* error = nullptr;
  std::set<std::uint16_t> inexact_template_ids;

  void check_result(int result) {
    if (result != 0) return;
    const std::string text = error ? error->message : "unknown error";
    g_clear_error(&error);
    throw std::runtime_error("libfixbuf: " + text);
  }

  void add_template(TemplateId id, bool is_inexact = false) {
    const bool is_internal = id == kInternal || id == kInternalSession;
    fbTemplate_t* new_template = fbTemplateAlloc(model.get());
    for (const Element& element : id <= kInternal ? kElements : kSessionElements) {
      if (!is_internal && !element.templates.empty() && std::ranges::count(element.templates, id) == 0)
        continue;
      if (!is_internal && !is_inexact && element.name == kErrorElementName) continue;
      fbInfoElementSpec_t specification{const_cast<char*>(element.name), element.size_bytes, 0};
      check_result(fbTemplateAppendSpec(new_template, &specification, 0, &error));
    }
    check_result(fbSessionAddTemplate(session, is_internal, id + (is_inexact ? kInexactTemplateOffset : 0),
                                      new_template, &error));
  }

  // A collector gets such a template only with its first record. No message may be open.
  void send_inexact_template(TemplateId id, const MessageSink& send_message) {
    if (!inexact_template_ids.insert(id).second) return;
    add_template(id, /*is_inexact=*/true);
    send_message(emit_message());
  }

  void append_record(TemplateId id, auto& record) {
    const int offset = record.time_error_ms == 0 ? 0 : kInexactTemplateOffset;
    check_result(fBufSetExportTemplate(buffer.get(), id + offset, &error));
    check_result(fBufAppend(buffer.get(), reinterpret_cast<std::uint8_t*>(&record), sizeof record, &error));
  }

  Bytes emit_message() {
    check_result(fBufEmit(buffer.get(), &error));
    return {message.data(), fbExporterGetMsgLen(exporter)};
  }
};

IpfixEncoder::IpfixEncoder(config::ExportTransport transport, std::uint32_t observation_domain,
                           const Clock& clock)
    : transport_(transport), clock_(clock), session_(std::make_unique<Session>()) {
  fbSessionSetDomain(session_->session, observation_domain);
  for (int id = kBlock; id <= kInternal; ++id) session_->add_template(static_cast<TemplateId>(id));
  session_->buffer.reset(fBufAllocForExport(session_->session, session_->exporter));
}

IpfixEncoder::~IpfixEncoder() = default;

void IpfixEncoder::send_templates_if_due(const MessageSink& send_message) {
  if (const MonotonicNs now_ns = clock_.get_monotonic_ns(); now_ns >= next_template_ns_) {
    session_->check_result(fbSessionExportTemplates(session_->session, &session_->error));
    send_message(session_->emit_message());
    next_template_ns_ = transport_ == config::ExportTransport::kUdp ? now_ns + kUdpTemplateIntervalNs
                                                                    : MonotonicNs{INT64_MAX};
  }
}

// The buffer's automatic mode emits a message by itself only when it is full, which kMaxEventCount prevents.
void IpfixEncoder::encode_events(std::span<const ExportedEvent> events, const MessageSink& send_message) {
  FTNAT_ASSERT(events.size() <= kMaxEventCount);
  send_templates_if_due(send_message);
  for (const ExportedEvent& event : events) {
    if (get_exported_error_ms(event.clock_error) == 0) continue;
    if (events.size() > kMaxInexactEventCount) {
      encode_events(events.first(kMaxInexactEventCount), send_message);
      return encode_events(events.subspan(kMaxInexactEventCount), send_message);
    }
    session_->send_inexact_template(get_event_type(event).template_id, send_message);
  }
  session_->check_result(fBufSetInternalTemplate(session_->buffer.get(), kInternal, &session_->error));
  for (const ExportedEvent& event : events) {
    const EventType type = get_event_type(event);
    Record record{.time_ms = static_cast<std::uint64_t>(event.wall_time_ms.get_value()),
                  .time_error_ms = static_cast<double>(get_exported_error_ms(event.clock_error).get_value()),
                  .inside_address = event.inside_address.value,
                  .first_subscriber = event.inside_address.value,
                  .external_address = event.external_address.value,
                  .remote_address = event.remote_address.value,
                  .quota_event = type.quota_event,
                  .max_session_entries = event.limit,
                  .max_entries_per_user = event.limit,
                  .first_port = event.first_port,
                  .last_port = event.last_port,
                  .assigned_block_size = event.assigned_block_size,
                  .external_port = event.first_port,
                  .nat_event = type.nat_event,
                  .protocol = static_cast<std::uint8_t>(event.protocol),
                  .prefix_length = event.prefix_length};
    store_ipv6_address(record.prefix.data(), {event.prefix_bits, 0});
    session_->append_record(type.template_id, record);
  }
  send_message(session_->emit_message());
}

void IpfixEncoder::encode_connections(std::span<const nat::ConnectionEvent> events, ClockError clock_error,
                                      const MessageSink& send_message) {
  FTNAT_ASSERT(events.size() <= kMaxEventCount);
  send_templates_if_due(send_message);
  if (!std::exchange(has_connection_templates_, true)) {
    // Once the session has a buffer, adding a template also exports it.
    for (const TemplateId id : {kNat44Session, kNat64Session, kInternalSession}) session_->add_template(id);
    send_message(session_->emit_message());
  }
  const WallTimeMs error_ms = get_exported_error_ms(clock_error);
  if (error_ms != 0) {
    if (events.size() > kMaxInexactEventCount) {
      encode_connections(events.first(kMaxInexactEventCount), clock_error, send_message);
      return encode_connections(events.subspan(kMaxInexactEventCount), clock_error, send_message);
    }
    for (const TemplateId id : {kNat44Session, kNat64Session})
      session_->send_inexact_template(id, send_message);
  }
  session_->check_result(fBufSetInternalTemplate(session_->buffer.get(), kInternalSession, &session_->error));
  for (const nat::ConnectionEvent& event : events) {
    SessionRecord record{.time_ms = static_cast<std::uint64_t>(event.wall_time_ms.get_value()),
                         .time_error_ms = static_cast<double>(error_ms.get_value()),
                         .inside_address = event.inside.address.value,
                         .external_address = event.external.address.value,
                         .remote_addresses = {event.remote.address.value, event.remote.address.value},
                         .inside_port = event.inside.port,
                         .external_port = event.external.port,
                         .remote_ports = {event.remote.port, event.remote.port},
                         .nat_event = event.is_ipv6() ? kNat64SessionCreate : kNat44SessionCreate,
                         .protocol = static_cast<std::uint8_t>(event.protocol),
                         .originating_realm = static_cast<std::uint8_t>(event.is_inbound ? 2 : 1)};
    store_ipv6_address(record.ipv6_host.data(), event.ipv6_host);
    session_->append_record(event.is_ipv6() ? kNat64Session : kNat44Session, record);
  }
  send_message(session_->emit_message());
}

}  // namespace ftnat::audit
