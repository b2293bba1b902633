# shellcheck shell=bash
# Builds the checkout into .tools/builds/HASH, where HASH covers every source. A build never changes once it is there,
# so a cluster can go on running from one while the next is made. The caller sets $root and sources tools.sh.

builds=${tools:?}/builds

source_hash() (
  cd "${root:?}" &&
    { cat "$JAVA_HOME/release" && find pom.xml ./*/*/pom.xml ./*/*/src/main bench/{lumen,chorus} scripts/*.sh -type f -print0 |
      LC_ALL=C sort -z | xargs -0 sha1sum; } | sha1sum | cut -c1-12
)

# Sets $lib to the folder of an up-to-date build, or of the one whose hash is in FRESHET_BUILD.
need_build() {
  lib=$builds/${FRESHET_BUILD:-$(source_hash)}
  [[ -e $lib/complete ]] && return
  need_maven
  locked build build || exit
}

build() {
  [[ -e $lib/complete ]] && return
  echo "Building Freshet" >&2
  remove_unused_builds
  rm -rf "$lib"
  mvn --batch-mode --threads 1C --file "$root/pom.xml" --projects serve/cli --also-make -Dmaven.test.skip \
    -Dfreshet.lib="$lib" package >"$tools/build.log" 2>&1 ||
    fail "the build failed (see $tools/build.log): $(grep -m1 'ERROR.*[a-z]' "$tools/build.log" | cut -c1-300)"
  touch "$lib/complete"
}

# Keeps the builds of the last ten minutes, since a command may be about to run one, and those that a process runs.
remove_unused_builds() {
  local old
  [[ -d $builds ]] || return 0
  find "$builds" -mindepth 1 -maxdepth 1 -mmin +10 | while read -r old; do
    grep -qsFf <(echo "$old/") /proc/[0-9]*/cmdline || rm -rf "$old"
  done
}

# Sets FRESHET_KAFKA_CLASSPATH to a broker's jars.
need_kafka() {
  [[ -z ${FRESHET_KAFKA_CLASSPATH:-} ]] || return 0
  need_jdk
  need_build
  locked build find_broker
  FRESHET_KAFKA_CLASSPATH=$(<"$lib/broker-classpath")
  export FRESHET_KAFKA_CLASSPATH
}

# A broker's jars are among the sinks' test dependencies, and in no build.
find_broker() {
  [[ -s $lib/broker-classpath ]] && return
  need_maven
  mvn --batch-mode --quiet --file "$root/pom.xml" --projects serve/sinks --also-make \
    test-compile dependency:build-classpath -DexcludeGroupIds=io.freshet -Dmdep.outputFile=target/broker-classpath &&
    cp "$root/serve/sinks/target/broker-classpath" "$lib"
}
