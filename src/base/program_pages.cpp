#include "base/program_pages.h"

#include <link.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <span>
#include <system_error>

#include "base/logging.h"

namespace ftnat {

void lock_program_pages() {
  const auto lock_object = [](dl_phdr_info* object, std::size_t /*size*/, void* /*data*/) {
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      // Not mlock(), which the sanitizers ignore.
      if (segment.p_type == PT_LOAD &&
          syscall(SYS_mlock, object->dlpi_addr + segment.p_vaddr, segment.p_filesz) != 0)
        return -1;
    }
    return 0;
  };
  if (dl_iterate_phdr(lock_object, nullptr) == 0) return;
  log_info("part of the program is not locked in memory, which needs CAP_IPC_LOCK: {}",
           std::generic_category().message(errno));
}

}  // namespace ftnat
