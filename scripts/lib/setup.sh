# shellcheck shell=bash
# Shared by the scripts: finds each tool, or installs it from conda-forge into .tools.

root=$(cd "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd)
# shellcheck source=scripts/lib/java.sh
source "$root/scripts/lib/java.sh"
# shellcheck source=scripts/lib/startup-cache.sh
source "$root/scripts/lib/startup-cache.sh"

MONGODB_VERSION=8.0.23
AZURITE_VERSION=3.37.0
MONGOSH_VERSION=2.14.4

fail() {
  echo "$*" >&2
  exit 1
}

# install_tool FOLDER DESCRIPTION PACKAGE...
install_tool() {
  local prefix=$root/.tools/$1 description=$2 installer
  shift 2
  for installer in micromamba mamba conda; do
    command -v "$installer" >/dev/null || continue
    echo "Installing $description into $prefix" >&2
    # An install that was interrupted leaves a folder that the installers refuse.
    rm -rf "$prefix"
    "$installer" create --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge "$@" >&2 ||
      fail "$installer could not install $description (conda-forge: $*)."
    return 0
  done
  fail "Missing: $description. Install it, or install micromamba, mamba or conda and run this again to have it fetched."
}

need_java() {
  find_java javac && return 0
  install_tool jdk "JDK $JAVA_RELEASE" "openjdk=$JAVA_RELEASE"
  find_java javac || fail "No JDK $JAVA_RELEASE in $root/.tools/jdk after installing it."
}

# need_program COMMAND PACKAGE
need_program() {
  PATH=$PATH:$root/.tools/$2/bin
  command -v "$1" >/dev/null || install_tool "$2" "$2" "$2"
}

# need_mongodb VERSION
need_mongodb() {
  local version=$1
  local bin=.tools/mongodb-$version/bin packages=("mongodb=$version")
  # The benchmark runs mongodump and mongorestore from here.
  if [[ $version == "$MONGODB_VERSION" ]]; then packages+=(mongo-tools); fi
  [[ -x $root/$bin/mongod && -x $root/$bin/mongos ]] ||
    install_tool "mongodb-$version" "MongoDB $version (mongod and mongos in $bin)" "${packages[@]}"
}

# One test sets the agents' clocks wrong with it.
need_libfaketime() {
  [[ -d $root/.tools/libfaketime/lib/faketime ]] || install_tool libfaketime libfaketime libfaketime
}

# One test needs a bucket with versioning and Object Lock.
need_minio() {
  [[ -x $root/.tools/minio-server/bin/minio ]] || install_tool minio-server MinIO minio-server
}

# need_npm_tool NAME VERSION [OPTION...], as src/test/NAME locks it.
# It is installed aside and then renamed, so another run never sees half of it.
need_npm_tool() {
  local name=$1 prefix=$root/.tools/$1-$2 draft
  shift 2
  need_program npm nodejs
  [[ -d $prefix ]] && return 0
  echo "Installing $name into $prefix" >&2
  mkdir -p "$root/.tools"
  draft=$(mktemp -d "$prefix.XXXXXX")
  cp "$root/src/test/$name"/package*.json "$draft"
  if (cd "$draft" && npm ci --ignore-scripts --no-audit --no-fund --loglevel=error "$@" >&2); then
    mv -T "$draft" "$prefix" || true
  fi
  rm -rf "$draft"
  [[ -d $prefix ]] || fail "npm could not install $name."
}

# Microsoft's emulator of Azure's storage.
need_azurite() {
  need_npm_tool azurite "$AZURITE_VERSION"
}

# MongoDB's shell. Its optional parts would have to be compiled.
need_mongosh() {
  need_npm_tool mongosh "$MONGOSH_VERSION" --omit=optional
}

maven() {
  need_java
  need_program mvn maven
  local commit
  commit=$(git -C "$root" describe --always --dirty=.modified --exclude '*' 2>/dev/null) || commit=unknown
  # Some Mavens print a colour reset even in batch mode.
  (cd "$root" && MAVEN_OPTS="-Djansi.noreset=true ${MAVEN_OPTS:-}" mvn --batch-mode --no-transfer-progress \
    "-Dbuild.commit=$commit" "$@")
}

build() {
  maven --quiet -Dmaven.test.skip package >&2
  cache_startup
}

cache_startup() {
  make_startup_cache "$JAVA_HOME/bin/java" "$root/target/cutline.jar" ||
    echo "There is no start-up cache, so commands will start more slowly." >&2
}
