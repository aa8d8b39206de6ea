#!/usr/bin/env bash
# Writes a checkpoint to one server in a private network namespace. The server's port loses
# INITIAL_PERCENT of its packets for INITIAL_SECONDS, and LATER_PERCENT afterwards. Needs root and
# nftables. See journal/timeouts-under-load.md.
#
# usage: lossy_link.sh STRIPEFLOW NEW_DIRECTORY INITIAL_PERCENT INITIAL_SECONDS LATER_PERCENT [BENCH_OPTION]...
# With DISK set, the server's data goes into a new directory there.
set -euo pipefail

if [[ -z ${IN_NETWORK_NAMESPACE:-} ]]; then
  IN_NETWORK_NAMESPACE=1 exec unshare --net bash "$0" "$@"
fi
readonly stripeflow=$1 directory=$2 initial_percent=$3 initial_seconds=$4 later_percent=$5
shift 5

set_loss_percent() {
  nft flush chain ip loss input
  for direction in sport dport; do
    nft add rule ip loss input tcp "$direction" "$port" numgen random mod 1000 lt $(($1 * 10)) drop
  done
}

ip link set lo up
mkdir "$directory"
data_directory=$(mktemp --directory --tmpdir="${DISK:-$directory}")
trap '"$stripeflow" cluster down --dir "$directory" >/dev/null; rm -r "$data_directory" "$directory"' EXIT
"$stripeflow" cluster up --dir "$directory" --disks "$data_directory" >/dev/null
port=$("$stripeflow" cluster status --dir "$directory" --json | jq -r '.servers[0].address | split(":")[-1]')
nft add table ip loss
nft add chain ip loss input '{ type filter hook input priority 0; }'
set_loss_percent "$initial_percent"
{ sleep "$initial_seconds" && set_loss_percent "$later_percent"; } &
"$stripeflow" bench --config "$directory/client.toml" --phase write --json "$@" |
  jq --compact-output 'with_entries(select(.key | test("^write_(seconds|latency|retry)")))'
wait
