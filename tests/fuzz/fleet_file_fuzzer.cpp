// A fleet file is either rejected with an InputError, or all of its shards are placed and their nodes accept
// the generated configuration. The input continues a valid file, so that most of it reaches the validation.
#include "base/errors.h"
#include "fleet/fleet_file.h"
#include "fleet/member_config.h"
#include "fleet/planner.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace ftnat;
  std::string text =
      "[[machine]]\nname='a'\nhost='a'\n[[machine]]\nname='b'\nhost='b'\n[[machine]]\nname='c'\nhost='c'\n"
      "[[shard]]\nname='s'\nnat.inside_prefixes='100.64.0.0/24'\nnat.external_prefixes='198.18.0.0/28'\n";
  fleet::Fleet fleet;
  try {
    fleet = fleet::parse_fleet(text.append(data, data + size), "fuzz.toml");
  } catch (const InputError&) {
    return 0;
  }
  fleet::FleetState state;
  for (const auto& [name, machine] : fleet.machines) state.reports[name] = {};
  const fleet::Placement placement = fleet::plan_placement(fleet, state, {});
  FTNAT_ASSERT(placement.shards.size() == fleet.shards.size());
  for (const auto& [name, shard] : placement.shards) {
    config::parse_config(config::format_config(fleet::make_group_config(fleet.local, fleet, name, shard)),
                         "ftnat.toml");
  }
  return 0;
}
