// Edits the version 1 snapshots and log of a fixture, repairs their checksums, and migrates and loads the
// result. The input is a list of edits: a 16-bit offset and a byte.
#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "recovery/disk_store.h"
#include "recovery/migration/migration.h"
#include "tests/migration/version1_fixture.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace ftnat;
  constexpr std::size_t kMaxEditCount = 4;
  spdlog::set_level(spdlog::level::off);
  static const simulation::DiskImage original = read_version1_image("crash/b");
  simulation::DiskImage image = original;
  std::vector<MutableBytes> units;
  std::vector<std::uint8_t*> bytes;
  for (auto& [name, file] : image) {
    for (MutableBytes rest = file.bytes; !rest.empty(); rest = rest.subspan(units.back().size())) {
      units.push_back(rest.first(load_unaligned<recovery::version1::UnitHeader>(rest.data()).size_bytes));
      if (units.back().size() == sizeof(recovery::version1::BatchHeader)) continue;  // An empty batch.
      for (std::uint8_t& byte : units.back().subspan(sizeof(recovery::version1::UnitHeader)))
        bytes.push_back(&byte);
    }
  }
  for (std::size_t offset = 0; offset + 3 <= std::min(size, 3 * kMaxEditCount); offset += 3)
    *bytes[load_unaligned<std::uint16_t>(&data[offset]) % bytes.size()] = data[offset + 2];
  std::ranges::for_each(units, repair_checksum);
  simulation::MemoryDisk disk(std::move(image), [](bool) {});
  try {
    recovery::migrate_state_directory(disk, get_version1_layout());
  } catch (const InputError&) {
    return 0;
  }
  // Either the old files are still there, or the snapshot that replaced them loads.
  nat::NatState state(get_version1_layout(), 1);
  FTNAT_ASSERT(disk.list_files().size() == original.size() ||
               recovery::DiskStore(disk).load(state).position.batch != 0);
  return 0;
}
