# Runs commands as concurrent stages. `start_stage` starts each, and `finish_stages` waits for all.
# The output of a stage goes to $log_directory/NAME.log, and its exit code to NAME.status.

log_directory="$PWD/target/ci"
rm -rf "$log_directory"
mkdir -p "$log_directory"
stage_names=()

# Every descendant inherits this variable, including the nodes of local clusters, which leave the process group.
export SHARDFOLD_CI_RUN="$$-$RANDOM"

kill_descendants() {
  local pids
  # The environment of this shell and its subshells dates from before the export.
  while pids=$(SHARDFOLD_CI_RUN='' grep -slzxF "SHARDFOLD_CI_RUN=$SHARDFOLD_CI_RUN" /proc/[0-9]*/environ || true) &&
    [ -n "$pids" ]; do
    pids=$(tr -dc '0-9\n' <<<"$pids" | paste -sd ' ')
    echo "Killing the remaining processes:"
    ps -o pid=,args= -p "$pids" || true
    kill -KILL $pids 2>/dev/null || true
    sleep 0.2
  done
}

stop_stages() {
  local pid
  for pid in $(jobs -pr); do kill -KILL -- "-$pid" 2>/dev/null || true; done
  kill_descendants
}
trap stop_stages EXIT

# Usage: start_stage NAME 'PREREQUISITE...' COMMAND...
start_stage() {
  stage_names+=("$1")
  # With job control, the stage gets a process group, and does not ignore SIGINT, which tests send.
  set -m
  run_stage "$@" &
  set +m
}

run_stage() {
  local name=$1 prerequisites=$2 log_path="$log_directory/$1.log" status prerequisite
  shift 2
  for prerequisite in $prerequisites; do
    until [ -s "$log_directory/$prerequisite.status" ]; do sleep 0.5; done
    if [ "$(<"$log_directory/$prerequisite.status")" != 0 ]; then
      echo "$name: not run, because $prerequisite did not pass" | tee "$log_directory/$name.summary"
      echo skipped >"$log_directory/$name.status"
      return
    fi
  done

  local start_seconds=$SECONDS TIMEFORMAT='%0R s, CPU %0U + %0S s' timing outcome=passed
  # In a condition, bash would ignore `set -e` inside the subshell.
  set +e
  timing=$({ time { (set -e; "$@") >"$log_path" 2>&1 </dev/null; }; } 2>&1)
  status=$?
  [ "$status" = 0 ] || outcome="FAILED with exit code $status"
  printf '%-16s from %4d s to %4d s (%s): %s\n' "$name" "$start_seconds" "$SECONDS" "$timing" "$outcome" \
    >"$log_directory/$name.summary"
  {
    flock 9
    cat "$log_directory/$name.summary"
    if [ "$status" = 0 ]; then
      grep -aE '^test result: |^=+ .* in [0-9.]+s.* =+$|^SKIPPED ' "$log_path"
    else
      cat "$log_path"
    fi
  } 9>"$log_directory/output.lock"
  echo "$status" >"$log_directory/$name.status"
}

# Prints the time of each stage, and fails unless all have passed.
finish_stages() {
  local name status=0
  wait
  printf '\nStages, after %d s on %d cores (output in %s):\n' "$SECONDS" "$(nproc)" "$log_directory"
  for name in "${stage_names[@]}"; do
    cat "$log_directory/$name.summary"
    [ "$(<"$log_directory/$name.status")" = 0 ] || status=1
  done
  return "$status"
}
