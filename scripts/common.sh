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

# Prints the number of parallel compiler processes: one for each core and for each 1.5 GiB of available memory.
get_job_count() {
  local job_count=$(($(get_available_memory_kib) / (1536 * 1024)))
  job_count=$((job_count > $(nproc) ? $(nproc) : job_count))
  echo "${CMAKE_BUILD_PARALLEL_LEVEL:-$((job_count < 1 ? 1 : job_count))}"
}

# Usage: build_targets PRESET BUILD_TESTS TARGET...
build_targets() {
  cmake --preset "$1" -DFTNAT_BUILD_TESTS="$2" --log-level=WARNING > /dev/null
  cmake --build "build/$1" --parallel "$(get_job_count)" --target "${@:3}"
}

# Usage: run_tests PRESET CTEST_OPTION...
run_tests() {
  # Many tests start several threads or processes.
  ctest --test-dir "build/$1" --output-on-failure --no-tests=error --parallel $((($(nproc) + 3) / 4)) "${@:2}"
}
