#include "audit/export_state.h"

#include <xxhash.h>

#include <nlohmann/json.hpp>

#include "audit/audit_format.h"

namespace ftnat::audit {
namespace {

static_assert(sizeof(BatchRange) == 24 && sizeof(QueuedEvent) == 48);

template <class Element>
nlohmann::json encode_array(const std::vector<Element>& elements) {
  std::vector<std::uint8_t> bytes;
  append_elements(elements, bytes);
  return nlohmann::json::binary(std::move(bytes));
}

template <class Element>
std::vector<Element> decode_array(const nlohmann::json& value) {
  Bytes bytes = value.get_binary();
  return consume_elements<Element>(bytes, bytes.size() / sizeof(Element));
}

BatchSet decode_batch_set(const nlohmann::json& value) {
  BatchSet batches;
  for (const BatchRange& range : decode_array<BatchRange>(value)) {
    if (range.first > range.last || range.last > kMaxBatchIndex)
      throw std::runtime_error("the export state has an invalid range of batches");
    batches.add_range(range);
  }
  return batches;
}

std::vector<QueuedEvent> decode_queued_events(const nlohmann::json& value) {
  std::vector<QueuedEvent> events = decode_array<QueuedEvent>(value);
  const auto has_valid_kind = [](const QueuedEvent& queued) {
    return queued.event.kind >= nat::NatEventKind::kPortsAllocated &&
           queued.event.kind <= nat::NatEventKind::kTableFull;
  };
  if (!std::ranges::all_of(events, has_valid_kind) ||
      !std::ranges::is_sorted(events, {}, &QueuedEvent::position))
    throw std::runtime_error("the export state has an invalid event");
  return events;
}

}  // namespace

std::vector<std::uint8_t> encode_export_state(const ExportState& state) {
  nlohmann::json document{{"version", kExportStateVersion}, {"collectors", nlohmann::json::object()}};
  for (const auto& [name, collector] : state) {
    const ExportProgress& progress = collector.progress;
    document["collectors"][name] = {{"first_branch_id", progress.first.epoch.get_value()},
                                    {"first_batch", progress.first.batch.get_value()},
                                    {"acknowledged", encode_array(progress.acknowledged.list_ranges())},
                                    {"settled", encode_array(progress.settled.list_ranges())},
                                    {"queued", encode_array(collector.queued.batches.list_ranges())},
                                    {"events", encode_array(collector.queued.events)},
                                    {"known", encode_array(collector.known_batches.list_ranges())},
                                    {"free_event_count", collector.free_event_count}};
  }
  std::vector<std::uint8_t> bytes(sizeof(std::uint64_t));
  nlohmann::json::to_cbor(document, bytes);
  const std::uint64_t checksum = XXH3_64bits(&bytes[sizeof checksum], bytes.size() - sizeof checksum);
  std::memcpy(bytes.data(), &checksum, sizeof checksum);
  return bytes;
}

ExportState decode_export_state(Bytes bytes) try {
  const Bytes body = bytes.subspan(std::min(bytes.size(), sizeof(std::uint64_t)));
  if (body.empty() || load_unaligned<std::uint64_t>(bytes.data()) != XXH3_64bits(body.data(), body.size()))
    throw std::runtime_error("the export state has a wrong checksum");
  const nlohmann::json document = nlohmann::json::from_cbor(body.data(), body.data() + body.size());
  if (document.at("version") != kExportStateVersion)
    throw std::runtime_error("the export state has the unknown format version " +
                             document.at("version").dump());
  ExportState state;
  for (const auto& [name, value] : document.at("collectors").items()) {
    state[name] = {.progress = {.first = {Epoch{value.at("first_branch_id").get<std::uint64_t>()},
                                          BatchIndex{value.at("first_batch").get<std::uint64_t>()}},
                                .acknowledged = decode_batch_set(value.at("acknowledged")),
                                .settled = decode_batch_set(value.at("settled"))},
                   .queued = {decode_batch_set(value.at("queued")), decode_queued_events(value.at("events"))},
                   .known_batches = decode_batch_set(value.at("known")),
                   .free_event_count = value.at("free_event_count")};
  }
  return state;
} catch (const nlohmann::json::exception& error) {
  throw std::runtime_error(std::string("the export state is invalid: ") + error.what());
}

}  // namespace ftnat::audit
