# Sourced by the other scripts. Changes to the repository's root.
# shellcheck shell=bash
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# Prints the memory that the kernel and the control group can still give.
get_available_memory_kib() {
  local memory_kib limit_bytes
  memory_kib=$(awk '$1 == "MemAvailable:" { print $2 }' /proc/meminfo)
  limit_bytes=$(cat /sys/fs/cgroup/memory.max 2> /dev/null || true)
  if [[ $limit_bytes =~ ^[0-9]+$ ]] && ((limit_bytes / 1024 < memory_kib)); then
    memory_kib=$((limit_bytes / 1024))
  fi
  echo "$memory_kib"
}

# Usage: get_job_count [MAX_COUNT]
# Prints the number of parallel compiler processes: one for each 1.5 GiB of available memory, and at most MAX_COUNT
# (default: one for each core).
# shellcheck disable=SC2120
get_job_count() {
  local job_count=$(($(get_available_memory_kib) / (1536 * 1024))) max_count=${1:-$(nproc)}
  job_count=$((job_count > max_count ? max_count : job_count))
  echo "${CMAKE_BUILD_PARALLEL_LEVEL:-$((job_count < 1 ? 1 : job_count))}"
}

# Prints the number of CPUs that tests may keep busy: all, less the share that a hypervisor withholds while all are busy
# for a second, and at least half. More jobs would only stall each other.
get_test_cpu_count() {
  local cpu_count start_ticks end_ticks stolen_count
  cpu_count=$(nproc)
  start_ticks=$(awk '$1 == "cpu" { print $9 }' /proc/stat)
  seq "$cpu_count" | xargs --max-procs=0 --replace timeout 1 yes > /dev/null || true
  end_ticks=$(awk '$1 == "cpu" { print $9 }' /proc/stat)
  stolen_count=$(((end_ticks - start_ticks) / $(getconf CLK_TCK)))
  echo "Steal time under full load: $stolen_count of $cpu_count CPUs" >&2
  echo $((cpu_count - (stolen_count < cpu_count / 2 ? stolen_count : cpu_count / 2)))
}

# Usage: configure_preset PRESET BUILD_TESTS
configure_preset() { cmake --preset "$1" -DFTNAT_BUILD_TESTS="$2" --log-level=WARNING > /dev/null; }

# Usage: build_targets PRESET BUILD_TESTS TARGET...
build_targets() {
  configure_preset "$1" "$2"
  cmake --build "build/$1" --parallel "$(get_job_count)" --target "${@:3}"
}

# Usage: require_root REASON
require_root() {
  ((EUID != 0)) || return 0
  echo "$0: run as root: $1" >&2
  exit 1
}

# Usage: exec_in_namespaces COMMAND...
# The command's processes and network namespaces end with these outer namespaces, even if it is killed.
exec_in_namespaces() {
  exec unshare --net --pid --mount-proc --kill-child bash -c \
    'mkdir -p /run/netns && mount -t tmpfs tmpfs /run/netns && "$@"; exit' -- "$@"
}

# Prints the directories under tests/ that have C++ tests or fuzzers.
list_test_layers() { dirname tests/*/*_{test,fuzzer}.cpp | cut --delimiter=/ --fields=2 | sort --unique; }
