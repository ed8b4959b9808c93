# shellcheck shell=bash
# The JVM's ahead-of-time cache, which bin/cutline uses when it lies beside the jar.

# make_startup_cache JAVA JAR
make_startup_cache() {
  local java=$1 jar=$2 cache=${2%.jar}.aot log
  # As in bin/cutline: a cache suits only a JVM with the same object layout.
  local layout=(-Xmx1g -XX:+UseSerialGC -XX:+UseCompactObjectHeaders)
  if [[ $cache -nt $jar ]] && "$java" "${layout[@]}" -XX:AOTMode=on "-XX:AOTCache=$cache" -cp "$jar" -version &>/dev/null; then
    return 0
  fi
  # Cached adapters would be machine code for this host's processor.
  if log=$("$java" "${layout[@]}" -XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching \
    "-XX:AOTCacheOutput=$cache.$$" -cp "$jar" cutline.cli.Rehearsal 2>&1); then
    mv -f "$cache.$$" "$cache"
  else
    rm -f "$cache.$$"*
    tail -n 20 <<<"$log" >&2
    return 1
  fi
}
