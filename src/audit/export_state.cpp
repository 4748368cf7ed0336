#include "audit/export_state.h"

#include <xxhash.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/files.h"

namespace ftnat::audit {
namespace {

struct StoredExportEvent {
  LogPosition position;
  nat::PackedEvent event;
  std::uint32_t limit;
  std::uint32_t clock_error;  // Release 0.5.0 writes 0, and ignores it.
};
static_assert(sizeof(BatchRange) == 24 && sizeof(StoredExportEvent) == 48);

constexpr std::array kVersion1ReserveSuffixes{".reserve0", ".reserve1"};
constexpr const char* kVersion1CountsSuffix = ".unsaved";

// A reserve file is a sequence of these, each followed by an export state that adds to the earlier ones.
struct Version1RecordHeader {
  std::uint64_t generation;
  std::uint64_t size_bytes;
  std::uint64_t checksum;  // Its seed is the file's generation, so the remains of an earlier one are invalid.
};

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

nlohmann::json encode_export_batches(const ExportBatches& batches) {
  std::vector<StoredExportEvent> events;
  events.reserve(batches.events.size());
  for (const auto& [position, event] : batches.events)
    events.push_back(
        {position, nat::pack_event(event), event.limit, static_cast<std::uint32_t>(event.clock_error)});
  return {{"queued", encode_array(batches.batches.list_ranges())}, {"events", encode_array(events)}};
}

ExportBatches decode_export_batches(const nlohmann::json& value) {
  ExportBatches result{decode_batch_set(value.at("queued"))};
  for (const StoredExportEvent& stored : decode_array<StoredExportEvent>(value.at("events")))
    result.events.push_back(
        {stored.position,
         {nat::unpack_event(stored.event), stored.limit,
          std::min(static_cast<ClockError>(stored.clock_error), ClockError::kUnbounded)}});
  const auto has_valid_kind = [](const PositionedEvent& entry) {
    return entry.event.kind >= nat::NatEventKind::kPortsAllocated &&
           entry.event.kind <= nat::NatEventKind::kTableFull;
  };
  if (!std::ranges::all_of(result.events, has_valid_kind) ||
      !std::ranges::is_sorted(result.events, {}, &PositionedEvent::position))
    throw std::runtime_error("the export state has an invalid event");
  return result;
}

// A queue's allocations and releases are in no trail with `audit = false`.
ExportSource::SharedBuffers<ExportBatches> split_version1_queue(const ExportBatches& queue) {
  ExportSource::SharedBuffers<ExportBatches> buffers{{queue.batches}, {queue.batches}};
  for (PositionedEvent entry : queue.events) {
    entry.event.clock_error = ClockError::kUnmeasured;  // Version 1 has uninitialized padding there.
    (nat::is_port_event(entry.event.kind) ? buffers.unrecorded : buffers.refusals).events.push_back(entry);
  }
  return buffers;
}

void add_missing_batches(const ExportBatches& source, ExportBatches& target) {
  ExportBatches missing{source.batches - target.batches};
  std::ranges::copy_if(source.events, std::back_inserter(missing.events), [&](const PositionedEvent& entry) {
    return missing.batches.contains(entry.position);
  });
  target.add_batches(missing);
}

// The events of an earlier generation are duplicates at worst, so both files count.
void add_version1_reserve(const std::filesystem::path& path, ExportState& state) {
  if (!std::filesystem::exists(path)) return;
  const std::uint64_t file_bytes = std::filesystem::file_size(path);
  std::ifstream file;
  file.exceptions(std::ios::failbit | std::ios::badbit);
  file.open(path, std::ios::binary);
  std::optional<std::uint64_t> generation;
  for (std::uint64_t offset = 0; offset + sizeof(Version1RecordHeader) <= file_bytes;) {
    Version1RecordHeader header{};
    file.read(reinterpret_cast<char*>(&header), sizeof header);
    offset += sizeof header;
    if (header.size_bytes > file_bytes - offset) return;
    std::vector<std::uint8_t> body(header.size_bytes);
    file.read(reinterpret_cast<char*>(body.data()), static_cast<std::streamsize>(body.size()));
    offset += body.size();
    generation = generation.value_or(header.generation);
    if (header.checksum != XXH3_64bits_withSeed(body.data(), body.size(), *generation)) return;
    state.add_state(decode_export_state(body));
  }
}

}  // namespace

void ExportState::add_state(const ExportState& other) {
  for (const auto& [name, progress] : other.cursors) {
    cursors[name].first = std::min(cursors[name].first, progress.first);
    cursors[name].settled |= progress.settled;
  }
  add_missing_batches(other.buffers.refusals, buffers.refusals);
  add_missing_batches(other.buffers.unrecorded, buffers.unrecorded);
}

std::vector<std::uint8_t> encode_export_state(const ExportState& state) {
  nlohmann::json document{{"version", kExportStateVersion}, {"collectors", nlohmann::json::object()}};
  document["refusals"] = encode_export_batches(state.buffers.refusals);
  document["unrecorded"] = encode_export_batches(state.buffers.unrecorded);
  for (const auto& [name, progress] : state.cursors) {
    document["collectors"][name] = {{"first_branch_id", progress.first.epoch.get_value()},
                                    {"first_batch", progress.first.batch.get_value()},
                                    {"settled", encode_array(progress.settled.list_ranges())}};
  }
  for (const auto& [name, time_ms] : state.configured_ms)
    document["collectors"].at(name)["configured_ms"] = time_ms.get_value();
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
  const bool is_version1 = document.at("version") == 1;
  if (!is_version1 && document.at("version") != kExportStateVersion)
    throw std::runtime_error("the export state has the unknown format version " +
                             document.at("version").dump());
  ExportState state;
  for (const auto& [name, value] : document.at("collectors").items()) {
    state.cursors[name] = {.first = {Epoch{value.at("first_branch_id").get<std::uint64_t>()},
                                     BatchIndex{value.at("first_batch").get<std::uint64_t>()}},
                           .settled = decode_batch_set(value.at("settled"))};
    if (value.contains("configured_ms"))
      state.configured_ms[name] = WallTimeMs{value.at("configured_ms").get<std::int64_t>()};
    if (is_version1) state.add_state({.buffers = split_version1_queue(decode_export_batches(value))});
  }
  if (!is_version1)
    state.buffers = {decode_export_batches(document.at("refusals")),
                     decode_export_batches(document.at("unrecorded"))};
  return state;
} catch (const nlohmann::json::exception& error) {
  throw std::runtime_error(std::string("the export state is invalid: ") + error.what());
}

Version1Files load_version1_files(const std::filesystem::path& state_path) {
  Version1Files files;
  for (const char* suffix : kVersion1ReserveSuffixes)
    add_version1_reserve(state_path.string() + suffix, files.state);
  if (const std::string path = state_path.string() + kVersion1CountsSuffix; std::filesystem::exists(path)) {
    const std::string contents = read_input_file(path, sizeof files.unsaved_counts);
    if (contents.size() == sizeof files.unsaved_counts)
      std::memcpy(files.unsaved_counts.data(), contents.data(), contents.size());
  }
  return files;
}

void remove_version1_files(const std::filesystem::path& state_path) {
  std::error_code error;
  for (const char* suffix : kVersion1ReserveSuffixes)
    std::filesystem::remove(state_path.string() + suffix, error);
  std::filesystem::remove(state_path.string() + kVersion1CountsSuffix, error);
}

}  // namespace ftnat::audit
