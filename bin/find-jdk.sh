# shellcheck shell=bash
# Sourced by the scripts in this directory.

is_jdk_25() {
  [[ -x $1/bin/javac ]] && grep -qsE '^JAVA_VERSION="25[."]' "$1/release"
}

# Exports JAVA_HOME for a JDK 25. Without one, installs it under the directory $1 if micromamba exists.
select_jdk() {
  local prefix=$1/jdk-25 java_on_path candidate
  java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" "$prefix/lib/jvm" /usr/lib/jvm/* \
    /opt/java/* /Library/Java/JavaVirtualMachines/*/Contents/Home "${HOME:-}"/.sdkman/candidates/java/*; do
    if is_jdk_25 "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  if command -v micromamba >/dev/null; then
    echo "No JDK 25 found. Installing one from conda-forge into $prefix" >&2
    if HOME=$1/conda-root micromamba create --quiet --yes --root-prefix "$1/conda-root" --prefix "$prefix" \
      --override-channels --channel conda-forge openjdk=25 >&2 && is_jdk_25 "$prefix/lib/jvm"; then
      export JAVA_HOME=$prefix/lib/jvm
      return
    fi
  fi
  echo "error: Wuhollow Ledger needs JDK 25. Install Eclipse Temurin 25 (https://adoptium.net) or" \
    "your system's openjdk-25-jdk package, and set JAVA_HOME to its directory." >&2
  exit 1
}

# Exits unless the command $1 exists. $2 names the package that provides it.
require_command() {
  if ! command -v "$1" >/dev/null; then
    echo "error: $1 is not on PATH. Install $2." >&2
    exit 1
  fi
}
