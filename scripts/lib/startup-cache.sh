# shellcheck shell=bash
# The JVM's ahead-of-time caches, which are used when they lie beside the jar: one for commands, one for builds of files.

# make_startup_cache JAVA JAR
make_startup_cache() {
  local java=$1 jar=$2 builds status=0
  # A cache suits only a JVM with the same object layout and modules. These are as in BuildJvm and in bin/cutline.
  record_cache "$java" "$jar" "${jar%.jar}-build.aot" cutline.lab.generated.BuildRehearsal \
    -XX:+UseParallelGC -XX:ActiveProcessorCount=4 --enable-native-access=ALL-UNNAMED &
  builds=$!
  record_cache "$java" "$jar" "${jar%.jar}.aot" cutline.cli.Rehearsal -XX:+UseSerialGC || status=1
  wait "$builds" && return "$status"
}

# record_cache JAVA JAR CACHE MAIN_CLASS JVM_OPTION...
record_cache() {
  local java=$1 jar=$2 cache=$3 main=$4 options=(-Xmx1g -XX:+UseCompactObjectHeaders "${@:5}") log
  if [[ $cache -nt $jar ]] && "$java" "${options[@]}" -XX:AOTMode=on "-XX:AOTCache=$cache" -cp "$jar" -version &>/dev/null; then
    return 0
  fi
  # Cached adapters would be machine code for this host's processor.
  if log=$("$java" "${options[@]}" -XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching \
    "-XX:AOTCacheOutput=$cache.$$" -cp "$jar" "$main" 2>&1); then
    mv -f "$cache.$$" "$cache"
  else
    rm -f "$cache.$$"*
    tail -n 20 <<<"$log" >&2
    return 1
  fi
}
