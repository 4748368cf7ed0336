# Sourced by .ci/run. Runs steps, also from background shells, and collects their results.
# shellcheck shell=bash

create_log_directory() {
  log_directory=$1
  rm -rf "$log_directory"
  mkdir -p "$log_directory"
}

# Usage: run_step NAME COMMAND...
# Records whether COMMAND passed, and succeeds in either case.
run_step() {
  local start_s=$SECONDS log_path=$log_directory/$1.log result=passed
  echo "=== $1 started"
  "${@:2}" > "$log_path" 2>&1 || result=FAILED
  echo "=== $1 $result after $((SECONDS - start_s)) s" | tee --append "$log_directory/results" >> "$log_path"
  flock "$log_directory" cat "$log_path"
}

# Usage: skip_step NAME REASON
# Lists the step among the results, without failing the run.
skip_step() { echo "=== $1 SKIPPED: $2" | tee --append "$log_directory/results"; }

# Usage: check_steps NAME...
# Fails if any step failed, or if one of the named steps has no result.
check_steps() {
  local name
  for name in "$@"; do
    grep --quiet "^=== $name " "$log_directory/results" || echo "=== $name FAILED to run" >> "$log_directory/results"
  done
  echo "=== Results after $SECONDS s"
  cat "$log_directory/results"
  ! grep --quiet FAILED "$log_directory/results"
}
