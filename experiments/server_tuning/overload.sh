#!/usr/bin/env bash
# Runs 2,000 processes against one server and samples that server each second: throughput, resident
# memory and kernel socket memory. In the middle of each phase, PAUSED_COUNT processes are stopped
# for 8 samples. See journal/admission-and-scheduling.md.
#
# usage: overload.sh STRIPEFLOW NEW_DIRECTORY CAPPED_DISK_DIRECTORY PAUSED_COUNT
set -euo pipefail

readonly stripeflow=$1 directory=$2 disk=$3 paused_count=$4

get_server_field() { "$stripeflow" cluster status --dir "$directory" --json | jq -r ".servers[0]$1"; }

# Prints the bytes in the receive and send queues and the forward allocation of the server's sockets.
get_socket_memory() {
  ss --tcp --memory --numeric --no-header "sport = :$1" | tr '(,' '\n' |
    awk '/^[rwf][0-9]/ { sum += substr($0, 2) } END { print sum + 0 }'
}

run_phase() {
  local phase=$1 pid port bench_pid paused_pids=() sample_count=0 transferred_mib
  pid=$(get_server_field .pid)
  port=$(get_server_field '.address | split(":")[-1]')
  "$stripeflow" bench --config "$directory/client.toml" --phase "$phase" --json --processes 2000 \
    --transfer-size 1MiB --total-size 4000MiB >"$directory/result.json" &
  bench_pid=$!
  echo "$phase: time_s transferred_mib rss_mib socket_mib"
  while sleep 1 && kill -0 "$bench_pid" 2>/dev/null; do
    transferred_mib=$(get_server_field ".${phase}s.bytes / 1048576 | round")
    if ((transferred_mib >= 500 && paused_count > 0 && sample_count++ == 0)); then
      mapfile -t paused_pids < <(pgrep --parent "$bench_pid" | shuf --head-count "$paused_count")
      kill -STOP "${paused_pids[@]}"
    elif ((sample_count == 9)); then
      kill -CONT "${paused_pids[@]}"
    fi
    echo "$(date +%s.%1N) $transferred_mib $(($(awk '/^VmRSS/ { print $2 }' "/proc/$pid/status") >> 10)) $(($(get_socket_memory "$port") >> 20))"
  done
  wait "$bench_pid"
  jq --compact-output "with_entries(select(.key | test(\"^${phase}_(mib|latency|retry|busy)\")))" \
    "$directory/result.json"
}

mkdir "$directory" "$disk/overload"
trap '"$stripeflow" cluster down --dir "$directory" >/dev/null; rm -r "$directory" "$disk/overload"' EXIT
"$stripeflow" cluster up --dir "$directory" --disks "$disk/overload" >/dev/null
run_phase write
run_phase read
