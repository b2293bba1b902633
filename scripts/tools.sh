# shellcheck shell=bash
# Finds or fetches the programs that ./freshet and ./check need. The caller sets $root to the checkout.
# Whatever comes from conda-forge goes into .tools/, which is safe to delete while nothing runs.

tools=${root:?}/.tools

fail() {
  echo "freshet: $*" >&2
  exit 1
}

# locked NAME COMMAND...: runs the command once no other process runs one under that name.
locked() {
  mkdir -p "$tools" || fail "can't write to $tools"
  (flock 9 && "${@:2}" 9>&-) 9>"$tools/$1.lock"
}

# from_conda NAME SPEC [OPTION...]: makes sure that .tools/NAME holds that conda-forge package.
from_conda() {
  [[ -e $tools/$1/installed ]] || { command -v micromamba >/dev/null && locked "$1" conda_create "$@"; }
}

conda_create() {
  [[ -e $tools/$1/installed ]] && return
  echo "Fetching $2 from conda-forge into .tools/$1" >&2
  rm -rf "${tools:?}/$1"
  micromamba create --yes --prefix "$tools/$1" --override-channels --channel conda-forge "${@:2}" \
    >"$tools/$1.log" 2>&1 && touch "$tools/$1/installed"
}

# from_debian PACKAGE: installs it, if this user may do so without a password.
from_debian() {
  local apt=(env DEBIAN_FRONTEND=noninteractive apt-get --yes --no-install-recommends)
  command -v apt-get >/dev/null || return
  if ((EUID != 0)); then
    sudo -n true 2>/dev/null || return
    apt=(sudo -n "${apt[@]}")
  fi
  echo "Installing $1 with apt-get" >&2
  mkdir -p "$tools"
  { "${apt[@]}" update && "${apt[@]}" install "$1"; } >"$tools/apt.log" 2>&1
}

# unpack_from_debian PACKAGE: puts its files into .tools/PACKAGE, without installing it or what it depends on.
unpack_from_debian() (
  command -v apt-get >/dev/null && mkdir -p "$tools/$1" && cd "$tools/$1" || return
  echo "Fetching $1 with apt-get into .tools/$1" >&2
  { { apt-get download "$1" || { apt-get update && apt-get download "$1"; }; } && dpkg --extract ./*.deb . && rm ./*.deb; } \
    >"$tools/apt.log" 2>&1
)

# Sets JAVA_HOME to a Java 25 that has the named program: javac to build, or java only to run.
find_java() {
  local home on_path
  on_path=$(readlink -f "$(command -v "$1")" || true)
  for home in "${JAVA_HOME:-}" "${on_path%/bin/*}" "$tools/jdk/lib/jvm" /usr/lib/jvm/* ~/.sdkman/candidates/java/*; do
    if [[ -x $home/bin/$1 ]] && grep -qs '^JAVA_VERSION="25[."]' "$home/release"; then
      export JAVA_HOME=$home
      return
    fi
  done
  return 1
}

need_jdk() {
  find_java javac ||
    { from_conda jdk openjdk=25 && find_java javac; } ||
    { from_debian openjdk-25-jdk-headless && find_java javac; } ||
    fail "JDK 25 is missing: set JAVA_HOME to one, or install micromamba so that it can be fetched"
}

need_maven() {
  PATH=$PATH:$tools/maven/bin
  command -v mvn >/dev/null || from_conda maven maven --no-deps || from_debian maven ||
    fail "Maven is missing: install it, or install micromamba so that it can be fetched"
}

# archive_classes FILE JAVA...: saves the classes that a rehearsal loads, for every JVM to share.
# Nodes work without it, so a failure leaves an empty file, and is not tried again.
archive_classes() {
  local archive=$1 scratch
  [[ -e $archive ]] && return
  echo "Preparing for quick starts" >&2
  scratch=$(mktemp -d)
  mkdir -p "$tools"
  {
    timeout 120 "${@:2}" -XX:TieredStopAtLevel=1 -XX:DumpLoadedClassList="$scratch/classes" \
      io.freshet.cli.node.Rehearsal "$scratch" &&
      "${@:2}" -Xshare:dump -XX:SharedClassListFile="$scratch/classes" -XX:SharedArchiveFile="$archive.new" &&
      mv "$archive.new" "$archive"
  } >"$tools/rehearsal.log" 2>&1 || touch "$archive"
  rm -rf "$scratch"
}

need_postgres() {
  local debian
  if [[ -x ${FRESHET_PG_BIN:-}/initdb ]]; then
    return
  elif from_conda postgres postgresql=18; then
    export FRESHET_PG_BIN=$tools/postgres/bin
  elif compgen -G '/usr/lib/postgresql/*/bin/initdb' >/dev/null || from_debian postgresql; then
    debian=$(printf '%s\n' /usr/lib/postgresql/*/bin/initdb | sort -V | tail -n 1)
    export FRESHET_PG_BIN=${debian%/initdb}
  else
    fail "PostgreSQL is missing: set FRESHET_PG_BIN to its programs' folder, or install micromamba so that it can be fetched"
  fi
}

need_mysql() {
  if [[ ! -x ${FRESHET_MYSQLD_8:-} || ! -x ${FRESHET_MYSQLD_9:-} ]]; then
    { from_conda mysql8 mysql-server=8.4 && from_conda mysql9 mysql-server=9.6; } ||
      fail "MySQL is missing: set FRESHET_MYSQLD_8 and FRESHET_MYSQLD_9 to the mysqld of 8.4 and 9.6, or install micromamba"
    export FRESHET_MYSQLD_8=$tools/mysql8/bin/mysqld FRESHET_MYSQLD_9=$tools/mysql9/bin/mysqld
  fi
}

need_psycopg() {
  if "${FRESHET_PYTHON:-python3}" -c 'import psycopg' 2>/dev/null; then
    return
  elif from_conda python psycopg=3; then
    export FRESHET_PYTHON=$tools/python/bin/python3
  elif from_debian python3-psycopg; then
    export FRESHET_PYTHON=/usr/bin/python3
  else
    fail "psycopg 3 is missing: set FRESHET_PYTHON to a Python that has it, or install micromamba"
  fi
}

need_seaweedfs() {
  PATH=$PATH:$tools/seaweedfs/bin
  command -v "${FRESHET_WEED:-weed}" >/dev/null || from_conda seaweedfs seaweedfs=4.18 ||
    fail "SeaweedFS is missing: set FRESHET_WEED to its program, or install micromamba"
}
