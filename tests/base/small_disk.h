// A file system that a test can fill or make read-only.
#pragma once

#include <dlfcn.h>
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "base/errors.h"

namespace ftnat::test {

// The thread of ThreadSanitizer prevents unshare().
inline bool can_mount_small_disk() { return dlsym(RTLD_DEFAULT, "__tsan_init") == nullptr; }

// Mounts 40 MiB in namespaces of this process, which must have one thread.
inline void mount_small_disk(const std::filesystem::path& directory) {
  const std::string user_map = "0 " + std::to_string(getuid()) + " 1";
  const std::string group_map = "0 " + std::to_string(getgid()) + " 1";
  check_system_call(unshare(CLONE_NEWUSER | CLONE_NEWNS), "unshare");
  std::ofstream("/proc/self/setgroups") << "deny";
  std::ofstream("/proc/self/uid_map") << user_map;
  std::ofstream("/proc/self/gid_map") << group_map;
  std::filesystem::create_directories(directory);
  check_system_call(mount("tmpfs", directory.c_str(), "tmpfs", 0, "size=40m"), "mount");
}

}  // namespace ftnat::test
