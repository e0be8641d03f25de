# shellcheck shell=bash
# Shared by the timing scripts. Changes to a new temporary directory.
# WUHOLLOW names another launcher than this checkout's.
script_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
wuhollow=${WUHOLLOW:-$script_directory/../../bin/wuhollow}
directory=$(mktemp -d)
cd "$directory" || exit

# Prints the label $1 with the times of the command that follows it, whose result goes to ./output.
time_command() {
  local TIMEFORMAT='%R %U %S'
  { time "$wuhollow" "${@:2}" >output 2>errors; } 2>seconds
  awk -v label="$1" '{ printf "%-34s %8.2f s wall %8.2f s CPU\n", label, $1, $2 + $3 }' seconds
}
