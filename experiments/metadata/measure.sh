#!/usr/bin/env bash
# Times metadata workloads on a new local cluster, and prints the seconds of each on one line.
# journal/metadata-round-trips.md has the results. Put $TMPDIR on the disk that is to be measured.
# usage: measure.sh STRIPEFLOW_EXECUTABLE [FILE_COUNT [CLUSTER_UP_OPTION...]]
set -euo pipefail

stripeflow=$(realpath "$1")
work=$(mktemp -d)
readonly stripeflow work file_count=${2:-100000} SERIAL_COUNT=1000 DEEP=sf:/home/user/run/output
export STRIPEFLOW_CONFIG=$work/cluster/client.toml
cd "$work"

remove_cluster() {
  if mountpoint --quiet mount; then fusermount3 -u mount; fi
  "$stripeflow" cluster down --dir cluster >/dev/null
  rm -rf --one-file-system "$work"
}
trap remove_cluster EXIT

time_command() {
  local name=$1 TIMEFORMAT=%2R seconds
  shift
  seconds=$({ time "$@" >/dev/null 2>&3; } 2>&1)
  printf '%s=%s ' "$name" "$seconds"
} 3>&2

# Fills the directory $1 with $2 files of 1 KiB.
create_files() {
  mkdir -p "$1"
  head -c $(($2 * 1024)) /dev/urandom | split --bytes 1024 --numeric-suffixes --suffix-length 6 - "$1/"
}

create_files flat "$file_count"
for index in $(seq 100); do create_files "tree/$((index % 10))/$index" $((file_count / 1000)); done
create_files small "$SERIAL_COUNT"
tar -cf small.tar small
head -c 2G /dev/urandom >large
mkdir mount
"$stripeflow" cluster up --dir cluster --servers 4 --capacity 2GiB "${@:3}" >/dev/null
"$stripeflow" mkdir -p "$DEEP"
mapfile -t paths < <(seq -f "$DEEP/%.0f" "$SERIAL_COUNT")

time_command serial_mkdir "$stripeflow" mkdir "${paths[@]}"
time_command serial_stat "$stripeflow" stat "${paths[@]}"
time_command serial_rm "$stripeflow" rm -r "${paths[@]}"
time_command cp_flat "$stripeflow" cp -rq flat "$DEEP"
time_command ls "$stripeflow" ls "$DEEP/flat"
time_command ls_long "$stripeflow" ls -l "$DEEP/flat"
time_command rm_flat "$stripeflow" rm -r "$DEEP/flat"
time_command cp_tree "$stripeflow" cp -rq tree "$DEEP"
time_command cp_tree_out "$stripeflow" cp -rq "$DEEP/tree" tree-copy
time_command rm_tree "$stripeflow" rm -r "$DEEP/tree"
time_command cp_large "$stripeflow" cp -q large "$DEEP"
time_command cp_large_out "$stripeflow" cp -q "$DEEP/large" large-copy
diff -r tree tree-copy
cmp large large-copy
"$stripeflow" mount mount
time_command mount_tar tar -xf small.tar -C mount
time_command mount_ls ls -l mount/small
diff -r small mount/small
time_command mount_rm rm -r mount/small
"$stripeflow" bench --processes 4000 --transfer-size 4KiB --total-size 16000KiB --phase write --json |
  jq -r '"slowest_of_4000_creates=\(.write_open_latency_ms.max / 1000)"'
