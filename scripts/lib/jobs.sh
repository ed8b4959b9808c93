# shellcheck shell=bash
# Runs jobs side by side, as many as the machine has room for. Each has a folder in $reports, with its output in "log".
# One that passed also leaves "cost": its name, seconds, core-seconds and most threads.

reports=${root:?}/target/reports
# MongoDB and the JVM end when they cannot start a thread, so a part of the kernel's process ids is left free.
PERCENT_OF_PROCESS_IDS=80
THREADS_PER_GIB=250
# Clusters with about this many threads keep a core busy. More would gain no time, and would stretch every test's waits.
THREADS_PER_CORE=750
CORES=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
LOG_LINES_OF_A_FAILURE=120
RESULT_LINES_OF_A_FAILURE=10

job_names=() job_threads=() job_peaks=() started_jobs=()

memory_gib() {
  local limit_kb=0
  # The launcher ships as one file, so its function is borrowed from there.
  eval "$(sed -n '/^read_memory() {$/,/^}$/p' "$root/bin/cutline")"
  read_memory ""
  if ((limit_kb == 0)); then limit_kb=$(($(getconf _PHYS_PAGES) * $(getconf PAGE_SIZE) / 1024)); fi
  echo $((limit_kb >> 20))
}

thread_limit() {
  local ids
  ids=$(cat /proc/sys/kernel/pid_max 2>/dev/null || echo 32768)
  printf '%d\n' $((ids * PERCENT_OF_PROCESS_IDS / 100)) $(($(memory_gib) * THREADS_PER_GIB)) $((CORES * THREADS_PER_CORE)) |
    sort -nr | tail -n 1
}

# begin_jobs MOST_AT_ONCE
begin_jobs() {
  most_jobs=$1 most_threads=$(thread_limit)
  rm -rf "$reports"
  trap stop_jobs EXIT
  count_threads
}

stop_jobs() {
  local group
  for group in "${!job_names[@]}"; do
    { kill -TERM -- "-$group" && kill -CONT -- "-$group"; } 2>/dev/null || true
  done
}

# has_room THREADS. Each running job counts at the peak that it is expected to reach, or has passed.
has_room() {
  local group taken=$other_threads
  for group in "${!job_names[@]}"; do
    taken=$((taken + (job_threads[group] > job_peaks[group] ? job_threads[group] : job_peaks[group])))
  done
  ((${#job_names[@]} == 0 || (${#job_names[@]} < most_jobs && taken + $1 <= most_threads)))
}

# start_job NAME THREADS COMMAND... It returns once the job has started.
start_job() {
  local name=$1 threads=$2
  until has_room "$threads"; do watch_jobs; done
  mkdir -p "$reports/$name"
  # With job control the job leads a process group, and does not ignore SIGINT, which some tests send.
  set -m
  (
    TIMEFORMAT='%0R %0U %0S'
    set +em
    time { "${@:3}" >"$reports/$name/log" 2>&1 && touch "$reports/$name/cost"; }
    # A class that runs out of time leaves its servers behind.
    (sleep 1 && kill -KILL 0) &
  ) </dev/null 2>"$reports/$name/time" &
  set +m
  job_names[$!]=$name job_threads[$!]=$threads job_peaks[$!]=0
  started_jobs+=("$name")
}

# Prints "GROUP THREADS" for each process group, on Linux.
threads_by_group() {
  cat /proc/[0-9]*/stat 2>/dev/null | awk '{ sub(/.*\) /, ""); sum[$3] += $18 } END { for (id in sum) if (id + 0 > 0) print id + 0, sum[id] }'
}

count_threads() {
  local group threads
  other_threads=0
  while read -r group threads; do
    if [[ -z ${job_names[group]:-} ]]; then
      other_threads=$((other_threads + threads))
    elif ((threads > job_peaks[group])); then
      job_peaks[group]=$threads
    fi
  done < <(threads_by_group)
}

watch_jobs() {
  local group running
  sleep 1
  count_threads
  # The shell is asked, and not the kernel, which soon gives an ended job's id to another thread.
  running=$'\n'$(jobs -rp)$'\n'
  for group in "${!job_names[@]}"; do
    [[ $running == *$'\n'$group$'\n'* ]] || end_job "$group"
  done
}

end_job() {
  local group=$1 name=${job_names[$1]} outcome=ok seconds user system
  [[ -f $reports/$name/cost ]] || outcome=FAILED
  read -r seconds user system <<<"$(grep -x '[0-9 ]*' "$reports/$name/time")"
  if [[ $outcome == ok ]]; then echo "$name $seconds $((user + system)) ${job_peaks[group]}" >"$reports/$name/cost"; fi
  unset "job_names[group]" "job_threads[group]" "job_peaks[group]"
  printf '%3d:%02d %-6s %s, %s s\n' $((SECONDS / 60)) $((SECONDS % 60)) "$outcome" "$name" "$seconds"
  if [[ $outcome == FAILED ]]; then
    sed '/at org\.apache\.maven\./d' "$reports/$name/log" | tail -n "$LOG_LINES_OF_A_FAILURE" | cut -c 1-1000 | sed 's/^/    /'
  fi
}

# count_tests FOLDER. Prints how many passed, failed and were skipped, by Surefire's reports.
count_tests() {
  find "$1" -name 'TEST-*.xml' -exec cat {} + |
    awk '/^  <testcase / { all++ } /^    <(failure|error)[ >\/]/ { failed++ } /^    <skipped[ >\/]/ { skipped++ }
      END { print all - failed - skipped, failed + 0, skipped + 0 }'
}

# Waits for every job, and fails if any did. A job that failed outside any test, as lint does, counts as one failed test.
finish_jobs() {
  local name passed failed skipped own
  while ((${#job_names[@]})); do watch_jobs; done
  read -r passed failed skipped < <(count_tests "$reports")
  for name in "${started_jobs[@]}"; do
    if [[ -f $reports/$name/cost ]]; then continue; fi
    echo "FAILED: $name. Its output is in $reports/$name/log"
    sed -n '/^\[INFO\] Results:/,/Tests run:/{/^\[INFO\]/d; /^ *$/d; s/^\[ERROR\]/ /; p;}' "$reports/$name/log" |
      sed -n "1,${RESULT_LINES_OF_A_FAILURE}p" | cut -c 1-300
    read -r _ own _ < <(count_tests "$reports/$name")
    if ((own == 0)); then failed=$((failed + 1)); fi
  done
  echo "$passed passed, $failed failed, $skipped skipped"
  ((failed == 0 && passed > 0))
}
