// A workload is either rejected with an InputError, or gives a configuration that the nodes accept.
#include "base/errors.h"
#include "bench/faults/fault_plan.h"
#include "bench/group/group_config.h"
#include "bench/workload_file.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace ftnat::bench;
  Workload workload;
  try {
    workload = scale_workload(parse_workload({reinterpret_cast<const char*>(data), size}, "fuzz.toml"), 0.3);
  } catch (const ftnat::InputError&) {
    return 0;
  }
  FTNAT_ASSERT(list_all_faults(workload).size() >= workload.random_faults.count);
  override_config(build_workload_config(workload, {}), {});
  return 0;
}
