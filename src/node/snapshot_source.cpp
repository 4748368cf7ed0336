#include "node/snapshot_source.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>

#include "base/clock.h"
#include "base/errors.h"
#include "base/experiment.h"
#include "base/file_descriptor.h"
#include "recovery/snapshot_scanner.h"

namespace ftnat {
namespace {

const bool kForks = get_experiment_value("FTNAT_SNAPSHOT_FORK") != 0;

// Writes each chunk after its length, and ends with an empty one.
[[noreturn]] void run_child(SnapshotScanner& scanner, int socket) {
  close_range(3, socket - 1, 0);
  close_range(socket + 1, ~0U, 0);
  try {
    for (std::size_t size = 1; size != 0;) {
      const Bytes chunk = scanner.scan_chunk();
      size = chunk.size();
      if (write(socket, &size, sizeof size) < 0 || write(socket, chunk.data(), size) < 0) break;
    }
  } catch (const SnapshotError&) {
  }
  _exit(0);
}

// Pre-images cover only the few milliseconds from the cut to the fork.
void scan_in_child(std::optional<SnapshotScanner>& scanner, LogWriter& writer,
                   const std::function<void(Bytes)>& consume) {
  std::array<int, 2> sockets{};
  check_system_call(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), "socketpair");
  const FileDescriptor socket(sockets[0]);
  pid_t child = 0;
  const MonotonicNs start_ns = get_monotonic_ns();
  writer.run_paused([&] {
    child = check_system_call(fork(), "fork");
    if (child == 0) run_child(*scanner, sockets[1]);
  });
  spdlog::info("fork paused the workers for {:.1f} ms", (get_monotonic_ns() - start_ns) / 1e6);
  close(sockets[1]);
  scanner.reset();
  const std::shared_ptr<void> reaper(nullptr, [child](void*) {
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
  });
  const auto receive_bytes = [&](void* data, std::size_t size) {
    if (recv(socket.get(), data, size, MSG_WAITALL) != static_cast<ssize_t>(size))
      throw SnapshotError("the child process failed");
  };
  for (std::vector<std::uint8_t> chunk;; consume(chunk)) {
    std::size_t size = 0;
    receive_bytes(&size, sizeof size);
    if (size == 0) return;
    chunk.resize(size);
    receive_bytes(chunk.data(), size);
  }
}

}  // namespace

std::optional<SnapshotSource::Result> SnapshotSource::take_snapshot(const Request& request) {
  const std::unique_lock capture_lock(capture_mutexes_[request.capture_index], std::try_to_lock);
  if (!capture_lock) return std::nullopt;
  state_.captures[request.capture_index].prefault();
  state_.counters.prefault_copy(request.capture_index);
  std::optional<SnapshotScanner> scanner;
  StateIdentity identity;
  bool is_primary = false;
  follower_.run_between_rounds([&](std::optional<StatePosition> replica_position) {
    identity = follower_.get_identity();
    const BatchIndex base = request.get_base(identity);
    const auto arm = [&](const StatePosition& cut) {
      scanner.emplace(state_, request.capture_index,
                      SnapshotInfo{cut.position, cut.group_time_ms, base, identity.lineage});
    };
    if (!replica_position) {
      is_primary = writer_.arm_cut(arm);
    } else if (!request.needs_primary) {
      arm(*replica_position);
    }
  });
  if (!scanner) return std::nullopt;

  const auto read_rows = [&](const std::function<void()>& function) {
    if (follower_.get_status() == StateStatus::kMissing || !follower_.read_rows(identity, function)) {
      throw SnapshotError("the state was replaced during the snapshot");
    }
  };
  while (follower_.get_folded_batch() < scanner->get_info().position.batch) {
    read_rows([] {});
    request.consume({});
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  if (is_primary) writer_.wait_for_running_inputs();
  if (is_primary && kForks) {
    const Result result{scanner->get_info(), identity};
    state_.counters.get_copy(request.capture_index);
    scan_in_child(scanner, writer_, request.consume);
    return result;
  }
  while (true) {
    Bytes chunk;
    read_rows([&] { chunk = scanner->scan_chunk(); });
    if (chunk.empty()) return Result{scanner->get_info(), identity};
    request.consume(chunk);
  }
}

}  // namespace ftnat
