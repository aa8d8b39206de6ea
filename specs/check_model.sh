#!/bin/bash
# Verifies a Promela model exhaustively with spin.
# With WEAKENING, defines that macro and succeeds only if an assertion is violated.
set -euo pipefail

if [[ $# -lt 1 || $# -gt 2 ]]; then
  echo "usage: $0 MODEL.pml [WEAKENING]" >&2
  exit 2
fi
model=$(realpath "$1")
weakening=${2:-}

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

spin ${weakening:+"-D$weakening"} -a "$model"
cc -O1 -w -DSAFETY -DMEMLIM=2048 -o pan pan.c
# -E: a model ends when every process is blocked. -b: exceeding the depth limit is an error.
./pan -E -b -n -m200000 -w22 | tee report

if [[ -n $weakening ]]; then
  grep -q '^pan:[0-9]*: assertion violated' report
else
  grep -q 'errors: 0$' report && ! grep -q 'Search not completed' report
fi
