# shellcheck shell=bash
# What each integration test class costs, and so when it starts. The table never decides whether a class runs.

costs=${root:?}/src/test/costs.txt
# A class that is not in the table is taken to be a long one, on two shards of three.
UNKNOWN_SECONDS=240
UNKNOWN_THREADS=2800
LARGE_THREADS=1400

# The names that Failsafe takes for integration tests.
integration_classes() {
  find "$root/src/test/java" \( -name '*IT.java' -o -name 'IT*.java' -o -name '*ITCase.java' \) |
    sed 's|.*/||; s|\.java$||' | sort -u
}

# Prints "CLASS THREADS" for every class, in the order to start them. Large clusters use up the threads and small ones
# the cores, so each kind is a pool, longest first, and both pools are drawn from at the pace that ends them together.
classes_in_order() {
  integration_classes |
    awk -v unknown="$UNKNOWN_SECONDS $UNKNOWN_THREADS" '
      FILENAME != "-" { cost[$1] = $3 " " $5; next }
      { print $1, ($1 in cost ? cost[$1] : unknown) }' "$costs" - |
    sort -k 2,2nr |
    awk -v large="$LARGE_THREADS" '
      { line[NR] = $1 " " $3; pool[NR] = $3 >= large; before[NR] = total[pool[NR]]; total[pool[NR]] += $2 + 1 }
      END { for (i = 1; i <= NR; i++) print int(1e6 * before[i] / total[pool[i]]), line[i] }' |
    sort -n | cut -d ' ' -f 2-
}

# are_light CLASS[#METHOD],...
are_light() {
  local tests test
  IFS=, read -ra tests <<<"$1"
  for test in "${tests[@]}"; do
    awk -v class="${test%%#*}" '$1 == class && $2 == "light" { found = 1 } END { exit !found }' "$costs" || return 1
  done
}

# record_costs REPORTS_FOLDER. A class that did not pass keeps its row.
record_costs() {
  local table
  table=$(
    grep '^#' "$costs"
    integration_classes | awk -v table="$costs" '
      FILENAME == table { jvm[$1] = $2; cost[$1] = $3 " " $4 " " $5; next }
      FILENAME != "-" { cost[$1] = $2 " " $3 " " $4; next }
      split(cost[$1], c) { printf "%-32s %-8s %7d %12d %7d\n", $1, ($1 in jvm ? jvm[$1] : "shipped"), c[1], c[2], c[3] }
      ' "$costs" "$1"/*/cost -
  )
  echo "$table" >"$costs"
}
