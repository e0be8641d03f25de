# shellcheck shell=bash
# Sourced by bin/test. Lints all Python files, tests the promise check,
# and puts on PATH what the test of the generated client needs.
source bin/toolchain.sh

PATH=$toolchain_directory/python/bin:$PATH:$toolchain_directory/ruff/bin:$toolchain_directory/mypy/bin
for program in ruff mypy; do
  command -v $program >/dev/null || install_conda_package $program $program || true
done
if command -v ruff >/dev/null; then
  mapfile -t python_scripts < <(grep --recursive --files-with-matches '^#!/usr/bin/env python3' tools/*/scripts cli/benchmark)
  python_packages=(clients/gateway/src/test/python testing/promise-check{,/run})
  ruff check --quiet --no-cache --select E4,E7,E9,F,B --ignore B905 "${python_scripts[@]}" "${python_packages[@]}"
  ruff format --quiet --no-cache --diff --line-length 100 "${python_packages[@]}"
else
  skip_check "the Python files are not linted, because ruff is not installed"
fi
if command -v mypy >/dev/null; then
  mypy --strict --no-error-summary --cache-dir /dev/null testing/promise-check
else
  skip_check "the promise check's types are not checked, because mypy is not installed"
fi
if python3 -c 'import sys; sys.exit(sys.version_info < (3, 11))'; then
  python3 -B -m unittest discover --start-directory testing/promise-check
else
  skip_check "the promise check is not tested, because it needs Python 3.11 or later"
fi

if ! python3 -c 'import dateutil, urllib3; from pydantic import validate_call' 2>/dev/null; then
  if ! python3 -m venv "$toolchain_directory/python" ||
    ! "$toolchain_directory/python/bin/pip" install --quiet 'pydantic>=2' python-dateutil urllib3; then
    echo "error: the test of the generated Python client needs python3 with pydantic 2, python-dateutil and urllib3" >&2
    exit 1
  fi
fi
