# shellcheck shell=bash
# A cluster that one shared file fills to about 80%, and the CPU time of its servers.
#
# CHUNK_KIB (4), PROCESS_COUNT (64), ROW_COUNT (4, the stripe rows of a call) and CAPACITY change
# the workload. The disks are in memory, or capped flash disks if DISK_MIB_PER_S is set.

# shellcheck source=bench/measurement.sh
source "$BENCH_DIRECTORY/measurement.sh"

chunk_kib=${CHUNK_KIB:-4}

# Arguments: SERVER_COUNT FRAGMENT_COUNT_PER_SERVER
create_cluster_for_file() {
  server_count=$1
  fragment_count=$2
  # A fragment is charged its data, its share of parity and about 190 bytes.
  local parity_width=$((server_count > 33 ? 32 : (server_count + 1) / 2))
  local copy_count=$((server_count > 1 ? parity_width + 1 : 1))
  local expected_kib=$((fragment_count * (chunk_kib * 1024 * copy_count / parity_width + 190) * 5 / 4096))
  local capacity_kib=$((expected_kib * 125 / 100)) reported_kib
  if [[ -n ${DISK_MIB_PER_S:-} ]]; then
    create_capped_disks "$server_count" $((capacity_kib * 115 / 102400 + 64))
    cap_disks flash "$DISK_MIB_PER_S"
  else
    create_plain_disks "$server_count" /dev/shm
  fi
  # Servers keep part of their capacity for cleaning, repair and rebuilds, so a first cluster shows
  # how much clients get.
  cluster_options=(--capacity "${capacity_kib}KiB" --chunk-size "${chunk_kib}KiB")
  create_cluster
  sleep 3
  reported_kib=$(get_status | jq '.servers[0].capacity_bytes / 1024 | floor')
  cluster_options[1]=${CAPACITY:-$((capacity_kib * expected_kib / reported_kib))KiB}
  create_cluster
}

# Argument: the value of --replace. Prints the seconds from the first open to the last acknowledgement.
write_checkpoint() {
  "$stripeflow" bench --phase write --replace "$1" --pattern shared --stripe-size "${chunk_kib}KiB" \
    --processes "${PROCESS_COUNT:-64}" --transfer-size $((server_count * ${ROW_COUNT:-4} * chunk_kib))KiB \
    --total-size $((server_count * fragment_count * chunk_kib))KiB --json | jq .write_seconds
}

verify_checkpoint() { "$stripeflow" bench --phase read --processes "${PROCESS_COUNT:-64}" --json >/dev/null; }

# Prints the CPU ticks of the processes, which are the arguments, as a JSON array.
list_cpu_ticks() {
  for pid in "$@"; do awk '{ print $14 + $15 }' "/proc/$pid/stat"; done | jq --slurp --compact-output
}

# Arguments: NAME, the outputs of list_cpu_ticks before and after, and further fields as JSON.
record_cpu_result() {
  jq --null-input --compact-output --arg name "$1" --argjson before "$2" --argjson after "$3" \
    --argjson fields "$4" --argjson ticks "$(getconf CLK_TCK)" --argjson chunk_kib "$chunk_kib" \
    --argjson server_count "$server_count" --argjson fragment_count "$fragment_count" '
    ([$before, $after] | transpose | map((.[1] - .[0]) / $ticks) | sort) as $cpu |
    {$name, $server_count, $fragment_count, $chunk_kib} + $fields +
    {median_cpu_seconds: $cpu[$cpu | length / 2 | floor], max_cpu_seconds: $cpu[-1]}' |
    tee --append "$results_path"
}

get_seconds_since() { jq --null-input "($EPOCHREALTIME - $1) * 100 | round / 100"; }
