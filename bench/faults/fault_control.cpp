#include "bench/faults/fault_control.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <csignal>

#include "base/clock.h"
#include "base/errors.h"
#include "base/file_descriptor.h"

namespace ftnat::bench {

void FaultControl::stop_once(StopPoint point) {
  if (!stop_point.compare_exchange_strong(point, StopPoint::kNone)) return;
  stopped_at_ns = get_monotonic_ns();
  ::raise(SIGSTOP);
}

std::shared_ptr<FaultControl> map_fault_control(const std::filesystem::path& path) {
  const FileDescriptor file(
      check_system_call(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), "open " + path.string()));
  check_system_call(::ftruncate(file.get(), sizeof(FaultControl)), "ftruncate " + path.string());
  void* address = ::mmap(nullptr, sizeof(FaultControl), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "mmap " + path.string());
  return {static_cast<FaultControl*>(address),
          [](FaultControl* control) { ::munmap(control, sizeof(FaultControl)); }};
}

}  // namespace ftnat::bench
