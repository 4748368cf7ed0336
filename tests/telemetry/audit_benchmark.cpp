// Usage: audit_benchmark [MILLIONS_OF_RECORDS]
// Writes an audit trail into a temporary directory and times lookups, each of which is checked.
#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "base/files.h"
#include "telemetry/audit_lookup.h"
#include "telemetry/audit_trail.h"
#include "tests/base/test_support.h"

namespace ftnat {
namespace {

constexpr std::uint64_t kAddressCount = 16384;
constexpr std::uint64_t kBlockCount = kAddressCount * 127;
constexpr std::uint64_t kStride = 1'000'003;  // Coprime with kBlockCount.
constexpr std::uint64_t kBatchRecordCount = 1000;
constexpr std::int64_t kBatchIntervalMs = 100;
constexpr std::int64_t kStartMs = 1'700'000'000'000;

// The records sweep the blocks in a scattered order. Even sweeps allocate and odd sweeps release.
NatEvent make_event(std::uint64_t index) {
  const std::uint64_t block = index * kStride % kBlockCount;
  const std::uint64_t sweep = index / kBlockCount;
  const std::uint16_t first_port = 1024 + block / kAddressCount * 64;
  return {kStartMs + static_cast<std::int64_t>(index / kBatchRecordCount) * kBatchIntervalMs,
          {static_cast<std::uint32_t>(block + sweep / 2)},
          {static_cast<std::uint32_t>(block % kAddressCount)},
          first_port,
          static_cast<std::uint16_t>(first_port + 63),
          sweep % 2 == 0 ? NatEventKind::kPortsAllocated : NatEventKind::kPortsReleased};
}

void write_trail(const std::filesystem::path& directory, std::uint64_t record_count) {
  AuditTrail trail({.directory = directory, .retention_ms = INT64_MAX / 2});
  std::vector<NatEvent> events(kBatchRecordCount);
  for (std::uint64_t first = 0; first < record_count; first += events.size()) {
    for (std::size_t index = 0; index < events.size(); ++index) events[index] = make_event(first + index);
    trail.append({.position = {1, first / events.size() + 1},
                  .group_time_ms = static_cast<GroupTimeMs>(events[0].wall_time_ms - kStartMs),
                  .wall_time_ms = events[0].wall_time_ms},
                 events);
    wait_until([&] { return first < trail.get_statistics().written_record_count.get() + 3'000'000; });
  }
}

void time_lookups(const std::filesystem::path& directory, std::uint64_t record_count, bool is_cache_cold) {
  std::mt19937_64 random(1);
  std::vector<double> durations_ms;
  while (durations_ms.size() < 21) {
    const NatEvent event = make_event(random() % record_count);
    const std::int64_t time_ms = event.wall_time_ms - (event.kind == NatEventKind::kPortsReleased ? 1 : 0);
    for (const auto& path : list_audit_files(directory)) {
      if (is_cache_cold) posix_fadvise(open_file(path, O_RDONLY).get(), 0, 0, POSIX_FADV_DONTNEED);
    }
    const MonotonicNs start_ns = get_monotonic_ns();
    const LookupResult result = look_up_port(
        directory, {{event.external_address, event.last_port}, Protocol::kNone, {time_ms, time_ms}});
    durations_ms.push_back((get_monotonic_ns() - start_ns) / 1e6);
    FTNAT_ASSERT(result.warnings.empty() &&
                 result.holdings.at(0).allocation.inside_address == event.inside_address);
  }
  std::ranges::sort(durations_ms);
  fmt::print("lookup, {} page cache: median {:.1f} ms, maximum {:.1f} ms\n", is_cache_cold ? "cold" : "warm",
             durations_ms[durations_ms.size() / 2], durations_ms.back());
}

}  // namespace
}  // namespace ftnat

int main(int argc, char** argv) {
  const std::uint64_t record_count = (argc > 1 ? std::stoull(argv[1]) : 100) * 1'000'000;
  const ftnat::TemporaryDirectory directory;
  const ftnat::MonotonicNs start_ns = ftnat::get_monotonic_ns();
  ftnat::write_trail(directory.get_path(), record_count);
  fmt::print("wrote {} records at {:.2f} million a second\n", record_count,
             record_count * 1e3 / (ftnat::get_monotonic_ns() - start_ns));
  for (const bool is_cache_cold : {false, true})
    ftnat::time_lookups(directory.get_path(), record_count, is_cache_cold);
}
