# shellcheck shell=bash
# Finding a JDK. The caller sets $root to the top of the checkout.

JAVA_RELEASE=25

# Exports JAVA_HOME as the first JDK that is new enough, and fails if there is none. It starts no JVM to ask.
find_java() {
  local home major on_path=
  if command -v java >/dev/null; then
    on_path=$(readlink -f "$(command -v java)")
  fi
  for home in "${JAVA_HOME:-}" "${root:?}/.tools/jdk/lib/jvm" "${on_path%/bin/java}" \
    /usr/lib/jvm/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    [[ -x $home/bin/${1:-java} && -r $home/release ]] || continue
    [[ $(<"$home/release") =~ JAVA_VERSION=\"([0-9]+) ]] || continue
    major=${BASH_REMATCH[1]}
    if ((major >= JAVA_RELEASE)); then
      export JAVA_HOME=$home
      return 0
    fi
  done
  return 1
}
