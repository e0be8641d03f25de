# shellcheck shell=bash
# Sourced by bin/test. Lints all Python files, and puts on PATH what the test of the generated client needs.
source bin/toolchain.sh

PATH=$toolchain_directory/python/bin:$PATH:$toolchain_directory/ruff/bin:$toolchain_directory/mypy/bin
for program in ruff mypy; do
  command -v $program >/dev/null || install_conda_package $program $program || true
done
if command -v ruff >/dev/null; then
  mapfile -t python_scripts < <(grep --recursive --files-with-matches '^#!/usr/bin/env python3' tools/*/scripts cli/benchmark)
  ruff check --quiet --no-cache --select E4,E7,E9,F,B --ignore B905 "${python_scripts[@]}" clients/gateway/src/test/python
  ruff format --quiet --no-cache --diff --line-length 100 clients/gateway/src/test/python
else
  skip_check "the Python files are not linted, because ruff is not installed"
fi

if ! python3 -c 'import dateutil, urllib3; from pydantic import validate_call' 2>/dev/null; then
  if ! python3 -m venv "$toolchain_directory/python" ||
    ! "$toolchain_directory/python/bin/pip" install --quiet 'pydantic>=2' python-dateutil urllib3; then
    echo "error: the test of the generated Python client needs python3 with pydantic 2, python-dateutil and urllib3" >&2
    exit 1
  fi
fi
