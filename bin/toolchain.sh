# shellcheck shell=bash
# Sourced by the scripts that run checkers. Nothing is installed outside this directory.
toolchain_directory=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")/.toolchain

# Warns with the message $1, or exits if WUHOLLOW_REQUIRE_ALL_CHECKS is set.
skip_check() {
  if [[ -n ${WUHOLLOW_REQUIRE_ALL_CHECKS:-} ]]; then
    echo "error: $1" >&2
    exit 1
  fi
  echo "warning: $1" >&2
}

has_commands() {
  local name
  for name; do command -v "$name" >/dev/null || return; done
}

# Installs the conda-forge packages $2... into the subdirectory $1. micromamba registers it under HOME.
install_conda_package() {
  local environment=("HOME=$toolchain_directory/conda-root")
  if [[ -f ~/.condarc ]]; then environment+=("CONDARC=${CONDARC:-$HOME/.condarc}"); fi
  command -v micromamba >/dev/null &&
    env "${environment[@]}" micromamba create --quiet --yes \
      --root-prefix "$toolchain_directory/conda-root" --prefix "$toolchain_directory/$1" \
      --override-channels --channel conda-forge "${@:2}" >&2
}

# Unpacks the Debian packages $2... and their missing dependencies into the subdirectory $1.
# It needs no privileges.
unpack_debian_packages() {
  local prefix=$toolchain_directory/$1 archive
  local apt_options=(-qq -o "Dir::State::Lists=$prefix/apt/lists" -o "Dir::Cache=$prefix/apt"
    -o "Dir::State::extended_states=$prefix/apt/extended_states" -o "Dir::Log=$prefix/apt"
    -o Debug::NoLocking=true)
  command -v apt-get >/dev/null &&
    mkdir -p "$prefix"/apt/{lists,archives}/partial &&
    apt-get "${apt_options[@]}" update &&
    apt-get "${apt_options[@]}" install --download-only --reinstall --no-install-recommends "${@:2}" ||
    return
  for archive in "$prefix"/apt/archives/*.deb; do
    dpkg-deb --extract "$archive" "$prefix" || return
  done
  rm -rf "$prefix/apt"
}

# Creates chromium/launcher/chromium. Debian's own launcher works only from /usr.
install_chromium() {
  local prefix=$toolchain_directory/chromium
  unpack_debian_packages chromium chromium fonts-dejavu-core || return
  mkdir -p "$prefix/launcher"
  echo "<fontconfig><dir>$prefix/usr/share/fonts</dir><cachedir>$prefix/cache</cachedir></fontconfig>" \
    >"$prefix/fonts.conf"
  cat >"$prefix/launcher/chromium" <<'END'
#!/usr/bin/env bash
prefix=$(dirname "$(dirname "$0")")
export LD_LIBRARY_PATH FONTCONFIG_FILE=$prefix/fonts.conf
LD_LIBRARY_PATH=$(printf %s: "$prefix"/{,usr/}lib/*-linux-gnu{,/pulseaudio})$prefix/usr/lib/chromium
exec "$prefix/usr/lib/chromium/chromium" "$@"
END
  chmod +x "$prefix/launcher/chromium"
}
