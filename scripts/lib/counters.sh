# shellcheck shell=bash
# Samples one host's counters for scripts/fleet, and makes a table of many hosts' samples.

# sample_forever LOG_FOLDER INTERFACE. Each line is SECOND COUNTER SOURCE VALUE, and values only grow for one source.
sample_forever() {
  local file
  while true; do
    {
      for file in "$1"/*.agent.pid; do [[ ! -f $file ]] || echo "agent $(<"$file")"; done
      for file in "$1"/store*.pid; do [[ ! -f $file ]] || echo "store $(<"$file")"; done
      # A process may end between the listing and the reading.
      cat /proc/stat /proc/diskstats /proc/net/dev /proc/[0-9]*/stat 2>/dev/null || true
    } | awk -v now="$EPOCHREALTIME" -v link="$2:" '
      function put(counter, source, value) { printf "%s %s %s %.0f\n", now, counter, source, value }
      $1 == "agent" || $1 == "store" { kind[$2] = $1 }
      $1 == "cpu" {
        put("all", "-", $2 + $3 + $4 + $5 + $6 + $7 + $8 + $9)
        put("idle", "-", $5); put("iowait", "-", $6); put("steal", "-", $9)
      }
      $3 ~ /^([vs]d[a-z]+|xvd[a-z]+|nvme[0-9]+n[0-9]+)$/ { put("read", $3, $6 * 512); put("written", $3, $10 * 512) }
      $1 == link { put("received", "-", $2); put("sent", "-", $10) }
      $2 ~ /^\((java|mongod|nginx)\)$/ {
        program = ($1 in kind) ? kind[$1] : $2 != "(java)" ? substr($2, 2, length($2) - 2) : ($4 in kind) ? "build" : ""
        if (program != "") put(program, $1, $14 + $15)
      }'
    sleep 1
  done
}

# table BEGAN ENDED SAMPLES... What a process used in its last second counts as "other", as the kernel's own work does.
table() {
  awk -v began="$1" -v ended="$2" '
    function row(name, key,    i, other) {
      other = used[key, "all"]
      printf "| %s |", name
      for (i = 1; i <= shares; i++) { printf " %.0f |", 100 * used[key, share[i]] / used[key, "all"]; other -= used[key, share[i]] }
      printf " %.0f |", 100 * other / used[key, "all"]
      for (i = 1; i <= rates; i++) printf " %.0f |", used[key, rate[i]] / 1e6 / used[key, "seconds"]
      printf " %.0f |\n", used[key, "build"] / 100 / (key in hosts ? hosts[key] : 1)
    }
    FNR == 1 { files[++count] = FILENAME; start = $1; split("", last) }
    NF == 4 {
      # A process that was not there at the first sample began with nothing.
      grown = ($2, $3) in last ? $4 - last[$2, $3] : $1 == start ? 0 : $4
      if ($1 > began && $1 <= ended && grown > 0) {
        used[FILENAME, $2] += grown
        if ($2 == "all") used[FILENAME, "seconds"] += $1 - before
      }
      if ($2 == "all") before = $1
      last[$2, $3] = $4
    }
    END {
      shares = split("build agent mongod store nginx steal iowait idle", share)
      rates = split("read written received sent", rate)
      sums = split("all seconds build agent mongod store nginx steal iowait idle read written received sent", sum)
      print "| Host | Build, % | Agent | mongod | Store | nginx | Stolen | Disk wait | Idle | Other | Read, MB/s | Written | Received | Sent | Build, core-s |"
      print "|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|"
      for (f = 1; f <= count; f++) {
        if (!used[files[f], "all"]) continue
        row(files[f], files[f])
        role = used[files[f], "build"] ? "that built" : used[files[f], "store"] ? "with a store" : "with neither"
        hosts[role]++
        for (s = 1; s <= sums; s++) used[role, sum[s]] += used[files[f], sum[s]]
      }
      for (role in hosts) row("Mean of " hosts[role] " " role, role)
    }' "${@:3}"
}
