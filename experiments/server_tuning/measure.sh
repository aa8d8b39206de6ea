#!/usr/bin/env bash
# Measures one storage server without parity: a write phase, a restart and a read phase. Prints one
# line for each phase. See journal/server-tuning.md.
#
# usage: measure.sh STRIPEFLOW NEW_DIRECTORY [KEY=INTEGER]... [BENCH_OPTION]...
# A KEY is chunk_size or a key of the server's configuration file, such as ring_depth.
# With DISK set, the server's data goes into a new directory there.
set -euo pipefail

readonly stripeflow=$1 directory=$2
shift 2
cluster_options=()
server_settings=()
while [[ ${1:-} =~ ^[a-z_]+=[0-9]+$ ]]; do
  if [[ $1 == chunk_size=* ]]; then
    cluster_options+=(--chunk-size "${1#*=}")
  else
    server_settings+=("$1")
  fi
  shift
done

run_cluster_command() { "$stripeflow" cluster "$@" --dir "$directory" >/dev/null; }

get_cpu_ticks() { awk '{ print $14 + $15 }' "/proc/$1/stat"; }

# Prints the CPU seconds of each kind of thread since the start of the process.
get_thread_seconds() {
  awk -v ticks_per_s="$(getconf CLK_TCK)" '{ ticks[$2] += $14 + $15 } END {
    for (name in ticks) if (ticks[name] > 9) printf " %s=%.1f", name, ticks[name] / ticks_per_s
  }' "/proc/$1/task/"*/stat | tr -d '()'
}

measure_phase() {
  local phase=$1 pid start_ticks result
  shift
  run_cluster_command up
  pid=$("$stripeflow" cluster status --dir "$directory" --json | jq '.servers[0].pid')
  start_ticks=$(get_cpu_ticks "$pid")
  result=$("$stripeflow" bench --config "$directory/client.toml" --phase "$phase" --json "$@")
  jq --raw-output --arg phase "$phase" --argjson ticks "$(($(get_cpu_ticks "$pid") - start_ticks))" \
    --arg thread_seconds "$(get_thread_seconds "$pid")" --argjson ticks_per_s "$(getconf CLK_TCK)" \
    --argjson rss_kib "$(awk '/^VmHWM/ { print $2 }' "/proc/$pid/status")" '
    def round3: . * 1000 | round / 1000;
    (.[$phase + "_bytes"] / 1e9) as $gigabytes | .[$phase + "_latency_ms"] as $latency
    | "\($phase) gb_per_s=\($gigabytes / .[$phase + "_seconds"] | round3)"
      + " cpu_s_per_gb=\($ticks / $ticks_per_s / $gigabytes | round3)"
      + " p50_ms=\($latency.p50 | round3) p99_ms=\($latency.p99 | round3)"
      + " rss_mib=\($rss_kib / 1024 | round)\($thread_seconds)"' <<<"$result"
  run_cluster_command down
}

mkdir "$directory"
data_directory=$(mktemp --directory --tmpdir="${DISK:-$directory}")
trap 'run_cluster_command down; rm -r "$data_directory" "$directory"' EXIT
run_cluster_command up --disks "$data_directory" --redundancy none "${cluster_options[@]}"
run_cluster_command down
printf '%s\n' "${server_settings[@]}" >>"$directory/server-0.toml"
measure_phase write "$@"
measure_phase read "$@"
