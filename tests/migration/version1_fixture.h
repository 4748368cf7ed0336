// The state directories of tests/fixtures/version1, in memory.
#pragma once

#include <xxhash.h>

#include "base/files.h"
#include "nat/policy/settings.h"
#include "recovery/migration/version1_format.h"
#include "tests/simulation/memory_disk.h"

namespace ftnat {

// That of local_group.py.
inline nat::NatLayout get_version1_layout() {
  return {.max_connections = 5000,
          .unlogged_settings = {
              {{parse_prefix("100.64.0.0/24").value()}, 8, nat::Filtering::kEndpointIndependent}}};
}

// `node` is a path such as "version2/crash/b".
inline simulation::DiskImage read_fixture_image(const std::string& node) {
  const auto directory = std::filesystem::path(FTNAT_FIXTURES) / node / "state";
  simulation::DiskImage image;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::string contents = read_input_file(entry.path(), 1 << 20);
    image[entry.path().filename()] = {{contents.begin(), contents.end()}, contents.size()};
  }
  return image;
}

inline simulation::DiskImage read_version1_image(const std::string& node) {
  return read_fixture_image("version1/" + node);
}

// `unit` is one batch or chunk.
inline void repair_checksum(MutableBytes unit) {
  const Bytes covered = unit.subspan(sizeof(recovery::version1::UnitHeader::checksum));
  std::ranges::copy(get_object_bytes(XXH3_64bits(covered.data(), covered.size())), unit.begin());
}

}  // namespace ftnat
