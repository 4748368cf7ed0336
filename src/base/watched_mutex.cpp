#include "base/watched_mutex.h"

#include <vector>

namespace ftnat {
namespace {

struct MutexRegistry {
  std::mutex mutex;
  std::vector<WatchedMutex*> watched_mutexes;
  MonotonicNs next_probe_ns = 0;
  MonotonicNs stall_ns = 0;
};

// Never destroyed, since the detached thread of the logger may outlive main().
MutexRegistry& get_mutex_registry() {
  static auto* const registry = new MutexRegistry();
  return *registry;
}

}  // namespace

WatchedMutex::WatchedMutex() {
  MutexRegistry& registry = get_mutex_registry();
  const std::lock_guard guard(registry.mutex);
  registry.watched_mutexes.push_back(this);
}

WatchedMutex::~WatchedMutex() {
  MutexRegistry& registry = get_mutex_registry();
  const std::lock_guard guard(registry.mutex);
  std::erase(registry.watched_mutexes, this);
}

MonotonicNs WatchedMutex::measure_stall_ns(MonotonicNs now_ns) {
  MutexRegistry& registry = get_mutex_registry();
  const std::unique_lock lock(registry.mutex, std::try_to_lock);
  if (!lock) return 0;
  if (now_ns < registry.next_probe_ns) return registry.stall_ns;
  registry.next_probe_ns = now_ns + kProbeIntervalNs;
  registry.stall_ns = 0;
  for (WatchedMutex* const mutex : registry.watched_mutexes) {
    const std::unique_lock probe(*mutex, std::try_to_lock);
    mutex->failed_probe_count_ = probe ? 0 : mutex->failed_probe_count_ + 1;
    // Probes are counted, not time, since the whole process may have been paused.
    registry.stall_ns = std::max(registry.stall_ns, (mutex->failed_probe_count_ - 1) * kProbeIntervalNs);
  }
  return registry.stall_ns;
}

}  // namespace ftnat
