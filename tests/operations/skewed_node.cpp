// Usage: skewed_node CONFIG NODE OFFSET_FILE
// Runs a node like `ftnat run --bootstrap`. Its wall clock is ahead by the 64-bit count of milliseconds in
// OFFSET_FILE, which a test may change at any time.
#include <fcntl.h>
#include <sys/mman.h>

#include "base/errors.h"
#include "base/files.h"
#include "bench/faults/offset_clock.h"
#include "node/run_node.h"

int main(int argc, char** argv) {
  FTNAT_ASSERT(argc == 4);
  const void* offset = mmap(nullptr, sizeof(std::int64_t), PROT_READ, MAP_SHARED,
                            ftnat::open_file(argv[3], O_RDONLY).get(), 0);
  FTNAT_ASSERT(offset != MAP_FAILED);
  const ftnat::bench::OffsetClock clock(*static_cast<const std::atomic<std::int64_t>*>(offset));
  const ftnat::config::Config config = ftnat::config::load_config(argv[1]);
  ftnat::node::run_node(config, ftnat::config::find_node(config, argv[2]),
                        {.bootstrap = true, .clock = &clock});
}
