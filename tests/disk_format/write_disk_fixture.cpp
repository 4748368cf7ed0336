// write_disk_fixture DIRECTORY: writes a state directory of the present format, and expected.txt from the
// live state. Run it once for each new format version. The fixture of a released version never changes.
#include <fstream>

#include "recovery/counter_folder.h"
#include "tests/disk_format/state_description.h"
#include "tests/recovery/random_primary.h"
#include "tests/recovery/store_writer.h"

int main(int argc, char** argv) {
  using namespace ftnat;
  if (argc != 2 || std::filesystem::exists(argv[1])) {
    fmt::print(stderr, "usage: write_disk_fixture DIRECTORY, which does not exist yet\n");
    return 2;
  }
  const std::filesystem::path directory = argv[1];
  std::filesystem::create_directories(directory);
  const auto files = recovery::open_directory(directory / "state");
  recovery::DiskStore store(*files);
  RandomPrimary primary(get_fixture_layout(), 1);
  std::string events;
  const auto run_steps = [&](int count) {
    for (; count > 0; --count) {
      primary.run_step([&](log::BatchView batch) {
        store_batch(store, batch, /*keeps_counts=*/true);
        recovery::fold_counters(primary.state.counters, {&batch, 1});
        events += describe_events(batch);
      });
    }
  };
  for (const int step_count : {30, 2}) {  // A full snapshot and an increment.
    run_steps(step_count);
    store_snapshot(store, primary.state, primary.log.get_batch(primary.log.get_last_batch()));
  }
  events.clear();
  // Until the log has a recovery, and what follows one.
  const std::uint32_t generation = primary.state.get_policy().get_recovery().generation;
  run_steps(30);
  while (primary.state.get_policy().get_recovery().generation == generation) run_steps(1);
  run_steps(5);
  store.sync_log();
  std::ofstream(directory / "expected.txt")
      << events << describe_state(primary.state, primary.log.get_position(), primary.state.compute_digest());
}
