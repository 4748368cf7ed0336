// Usage: audit_benchmark [MILLIONS_OF_RECORDS [--pages]]
// Writes an audit trail into a temporary directory and times lookups, each of which is checked. With --pages,
// each file has only the one page that a lookup reads, so 150 million records stand for 150 billion.
#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "audit/audit_lookup.h"
#include "audit/audit_trail.h"
#include "base/files.h"
#include "tests/base/test_support.h"

namespace ftnat::audit {
namespace {

constexpr std::uint64_t kStride = 1'000'003;  // Coprime with the number of blocks.
constexpr std::uint64_t kBatchRecordCount = 1000;
constexpr WallTimeMs kBatchIntervalMs = 100;
constexpr WallTimeMs kStartMs{1'700'000'000'000};

std::uint64_t address_count = 16384;

// The records sweep the blocks in a scattered order. Even sweeps allocate and odd sweeps release.
nat::NatEvent make_event(std::uint64_t index) {
  const std::uint64_t block_count = address_count * 127;
  const std::uint64_t block = index * kStride % block_count;
  const std::uint64_t sweep = index / block_count;
  const std::uint16_t first_port = 1024 + block / address_count * 64;
  return {kStartMs + static_cast<std::int64_t>(index / kBatchRecordCount) * kBatchIntervalMs,
          {static_cast<std::uint32_t>(block + sweep / 2)},
          {static_cast<std::uint32_t>(block % address_count)},
          first_port,
          static_cast<std::uint16_t>(first_port + 63),
          sweep % 2 == 0 ? nat::NatEventKind::kPortsAllocated : nat::NatEventKind::kPortsReleased};
}

void write_trail(const std::filesystem::path& directory, std::uint64_t record_count) {
  AuditTrail trail({.directory = directory, .retention_ms = WallTimeMs{INT64_MAX / 2}});
  trail.set_group({}, false);
  std::vector<nat::NatEvent> events(kBatchRecordCount);
  for (std::uint64_t first = 0; first < record_count; first += events.size()) {
    for (std::size_t index = 0; index < events.size(); ++index) events[index] = make_event(first + index);
    trail.append({.position = {1, BatchIndex{first / events.size() + 1}},
                  .group_time_ms = static_cast<GroupTimeMs>((events[0].wall_time_ms - kStartMs).get_value()),
                  .wall_time_ms = events[0].wall_time_ms},
                 events);
    wait_until([&] { return first < trail.get_statistics().written_record_count.get() + 3'000'000; });
  }
}

void write_pages(const std::filesystem::path& directory, std::uint64_t record_count) {
  constexpr std::uint64_t kFileRecordCount = 2 * kBatchRecordCount;
  constexpr std::size_t kThreadCount = 8;
  const auto get_time = [](const AuditRecord& record) {
    return AuditTime{record.event.wall_time_ms, (record.event.wall_time_ms - kStartMs).get_value()};
  };
  run_on_threads(kThreadCount, [&](std::size_t thread_index) {
    for (std::uint64_t first = thread_index * kFileRecordCount; first < record_count;
         first += kThreadCount * kFileRecordCount) {
      std::vector<AuditRecord> records;
      for (std::uint64_t index = first; index < first + kFileRecordCount; ++index)
        records.push_back({BatchIndex{index / kBatchRecordCount + 1}, make_event(index)});
      const AuditSpan span{{1, records.front().batch - 1},
                           {1, records.back().batch},
                           get_time(records.front()),
                           get_time(records.back())};
      write_sealed_audit_file({make_audit_path(directory, span, std::nullopt), {span}, std::move(records)});
    }
  });
}

void time_lookups(const std::filesystem::path& directory, std::uint64_t record_count, bool is_cache_cold) {
  std::mt19937_64 random(1);
  std::vector<double> durations_ms;
  while (durations_ms.size() < 5) {
    const nat::NatEvent event = make_event(random() % record_count);
    const WallTimeMs time_ms = event.wall_time_ms - (event.kind == nat::NatEventKind::kPortsReleased ? 1 : 0);
    for (const auto& path : list_audit_files(directory)) {
      if (is_cache_cold) posix_fadvise(open_file(path, O_RDONLY).get(), 0, 0, POSIX_FADV_DONTNEED);
    }
    const MonotonicNs start_ns = get_monotonic_ns();
    const LookupResult result = look_up_port(
        directory, {{event.external_address, event.last_port}, packet::Protocol::kNone, {time_ms, time_ms}});
    durations_ms.push_back((get_monotonic_ns() - start_ns).get_value() / 1e6);
    FTNAT_ASSERT(result.warnings.empty() &&
                 result.holdings.at(0).allocation.inside_address == event.inside_address);
  }
  std::ranges::sort(durations_ms);
  fmt::print("lookup, {} page cache: median {:.1f} ms, maximum {:.1f} ms\n", is_cache_cold ? "cold" : "warm",
             durations_ms[durations_ms.size() / 2], durations_ms.back());
}

}  // namespace
}  // namespace ftnat::audit

int main(int argc, char** argv) {
  const std::uint64_t record_count = (argc > 1 ? std::stoull(argv[1]) : 100) * 1'000'000;
  const ftnat::TemporaryDirectory directory;
  const ftnat::MonotonicNs start_ns = ftnat::get_monotonic_ns();
  const bool has_only_pages = argc > 2 && argv[2] == std::string_view("--pages");
  if (has_only_pages) ftnat::audit::address_count = 16;
  (has_only_pages ? ftnat::audit::write_pages : ftnat::audit::write_trail)(directory.get_path(),
                                                                           record_count);
  fmt::print("wrote {} records at {:.2f} million a second\n", record_count,
             record_count * 1e3 / (ftnat::get_monotonic_ns() - start_ns).get_value());
  for (const bool is_cache_cold : {false, true})
    ftnat::audit::time_lookups(directory.get_path(), record_count, is_cache_cold);
}
