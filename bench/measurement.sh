# shellcheck shell=bash
# Disks, clusters and measured runs for bench/run-suite.

stripeflow=${STRIPEFLOW:-$BENCH_DIRECTORY/../build/bin/stripeflow}
disk_paths=()
raw_rates='{}'
# The size of the fio run that precedes the next cluster. A profile that FILTER excludes needs none.
pending_raw_mib=0
cluster_options=()
# The command under which `stripeflow bench` runs, such as `stripeflow run --`.
launcher=()
# Functions that run in the background during the write and the read phase.
write_fault=:
read_fault=:
# Options added to the read phase.
read_options=()

start_measurements() {
  mkdir -p "$1"
  results_path=$(realpath "$1")/results.jsonl
  work_directory=$(mktemp --directory --tmpdir="${SCRATCH_DIRECTORY:-/var/tmp}" stripeflow.XXXXXX)
  cluster_directory=$work_directory/cluster
  export STRIPEFLOW_CONFIG=$cluster_directory/client.toml
  trap 'destroy_disks; rmdir "$work_directory"' EXIT
}

# Arguments: COUNT SIZE_MIB
create_capped_disks() {
  destroy_disks
  "$BENCH_DIRECTORY/capped-disks" create "$work_directory/disks" "$1" "$2" 0 0
  for ((index = 0; index < $1; index++)); do disk_paths+=("$work_directory/disks/disk$index"); done
}

# Arguments: COUNT PARENT_DIRECTORY
create_plain_disks() {
  destroy_disks
  ln -s "$(mktemp --directory --tmpdir="$2" stripeflow.XXXXXX)" "$work_directory/plain"
  for ((index = 0; index < $1; index++)); do disk_paths+=("$work_directory/plain/disk$index"); done
  mkdir "${disk_paths[@]}"
}

destroy_disks() {
  destroy_cluster
  if [[ -d $work_directory/disks ]]; then
    "$BENCH_DIRECTORY/capped-disks" destroy "$work_directory/disks"
    rmdir "$work_directory/disks"
  fi
  if [[ -L $work_directory/plain ]]; then
    rm -r "$(readlink "$work_directory/plain")" "$work_directory/plain"
  fi
  disk_paths=()
  pending_raw_mib=0
}

# Arguments: INDEX flash|array MIB_PER_S. The array profile allows 4 operations for each MiB.
cap_disk() {
  local iops=0
  if [[ $2 == array ]]; then iops=$(($3 * 4)); fi
  "$BENCH_DIRECTORY/capped-disks" set "$work_directory/disks" "$1" "$3" "$iops"
}

# Arguments: flash|array MIB_PER_S
cap_disks() {
  destroy_cluster
  for index in "${!disk_paths[@]}"; do cap_disk "$index" "$1" "$2"; done
  pending_raw_mib=$(($2 * 4))
}

# Runs fio on all disks at once. Argument: the MiB to write to each disk and read back.
measure_raw_rates() {
  local direction jobs=() rates=()
  for path in "${disk_paths[@]}"; do jobs+=(--name=raw "--filename=$path/raw"); done
  for direction in write read; do
    # Like the server, fio gets huge pages. Small ones split its requests and understate a fast disk.
    rates+=("$(GLIBC_TUNABLES=glibc.malloc.hugetlb=1 \
      fio --output-format=json --rw=$direction --bs=4M "--size=$1M" --direct=1 \
      --ioengine=libaio --iodepth=4 --end_fsync=1 --group_reporting "${jobs[@]}" |
      jq ".jobs[0].$direction.bw_bytes / 1048576")")
  done
  rm "${disk_paths[@]/%//raw}"
  raw_rates="{\"raw_write_mib_per_s\": ${rates[0]}, \"raw_read_mib_per_s\": ${rates[1]}}"
}

start_cluster() { "$stripeflow" cluster up --dir "$cluster_directory" "$@" >/dev/null; }
stop_cluster() { "$stripeflow" cluster down --dir "$cluster_directory" >/dev/null; }
get_status() { "$stripeflow" cluster status --dir "$cluster_directory" --json; }

wait_until_healthy() {
  until get_status | jq --exit-status 'all(.servers[]; .state == "healthy")' >/dev/null; do sleep 0.2; done
}

# Argument: rebuilt|protected. Prints the seconds after which server 0 logged that step of its repair.
get_repair_seconds() {
  grep --only-matching "$1 after [0-9.]*" "$cluster_directory/logs/server-0.log" | awk 'END { print $NF }'
}

create_cluster() {
  destroy_cluster
  if ((pending_raw_mib > 0)); then measure_raw_rates "$pending_raw_mib"; fi
  pending_raw_mib=0
  start_cluster --disks "$(IFS=, && echo "${disk_paths[*]}")" "${cluster_options[@]}"
}

unmount_cluster() {
  if [[ -d $work_directory/mount ]]; then
    fusermount3 -u "$work_directory/mount"
    rmdir "$work_directory/mount"
  fi
}

destroy_cluster() {
  [[ -d $cluster_directory ]] || return 0
  unmount_cluster
  stop_cluster
  rm -r "$cluster_directory"
  find "${disk_paths[@]/%//}" -mindepth 1 -delete
}

# Prints the servers' total CPU time, largest peak RSS and total disk writes as JSON.
get_server_usage() {
  local status pid
  status=$(get_status)
  for pid in $(jq '.servers[].pid' <<<"$status"); do
    echo "[$(awk '{ print $14 + $15 }' "/proc/$pid/stat"), $(awk '/^VmHWM/ { print $2 }' "/proc/$pid/status")]"
  done | jq --slurp --argjson ticks "$(getconf CLK_TCK)" \
    --argjson written "$(jq '[.servers[].disk_written_bytes] | add' <<<"$status")" \
    '{cpu_seconds: (map(.[0]) | add / $ticks), rss_mib: (map(.[1]) | max / 1024), $written}'
}

# Arguments: write|read FAULT_FUNCTION BENCH_OPTION... Prints the phase's result as JSON.
run_phase() {
  local phase=$1 fault=$2 before result fault_pid
  shift 2
  before=$(get_server_usage)
  "$fault" >/dev/null &
  fault_pid=$!
  result=$("${launcher[@]}" "$stripeflow" bench --json --phase "$phase" "$@") || return
  wait "$fault_pid"
  finish_phase
  jq --arg phase "$phase" --argjson before "$before" --argjson after "$(get_server_usage)" '
    with_entries(select(.key | test("^(\($phase)_|sample_)"))) | .["\($phase)_bytes"] as $bytes | . + {
      "\($phase)_server_cpu_s_per_gb": (($after.cpu_seconds - $before.cpu_seconds) / $bytes * 1e9),
      "\($phase)_peak_rss_mib": $after.rss_mib,
      "\($phase)_disk_bytes_per_byte": (($after.written - $before.written) / $bytes)}' <<<"$result"
}

is_selected() { [[ $1 =~ ${FILTER:-.} ]]; }

# Arguments: LABEL JSON...
record_result() {
  jq --compact-output --slurp --arg name "$1" '{$name} + (map(del(.[] | nulls)) | add)' \
    <<<"$raw_rates ${*:2}" |
    tee --append "$results_path" |
    jq --raw-output '"\(.name): write \(.write_mib_per_s | round), read \(.read_mib_per_s | round) MiB/s"'
}

# These run after each start of the cluster, and after each phase. Benchmarks redefine them.
prepare_phase() { :; }
finish_phase() { :; }

# Writes a checkpoint to a new cluster, restarts every server to empty its cache, and reads it back.
# Arguments: LABEL BENCH_OPTION...
measure_checkpoint() {
  local label=$1 repeat write_result read_result
  shift
  is_selected "$label" || return 0
  for ((repeat = 0; repeat < ${REPEAT_COUNT:-3}; repeat++)); do
    create_cluster
    prepare_phase
    write_result=$(run_phase write "$write_fault" "$@")
    unmount_cluster
    stop_cluster
    start_cluster
    prepare_phase
    read_result=$(run_phase read "$read_fault" "$@" "${read_options[@]}")
    record_result "$label" "$write_result" "$read_result"
  done
}

# The same through POSIX calls on any file system. Arguments: LABEL DIRECTORY BENCH_OPTION...
measure_directory() {
  local label=$1 directory=$2 repeat write_result read_result
  shift 2
  is_selected "$label" || return 0
  for ((repeat = 0; repeat < ${REPEAT_COUNT:-3}; repeat++)); do
    local command=("${launcher[@]}" "$stripeflow" bench --json --directory "$directory" --name "suite-$$" "$@")
    write_result=$("${command[@]}" --phase write)
    echo 1 >/proc/sys/vm/drop_caches
    read_result=$("${command[@]}" --phase read)
    rm -r "$directory/suite-$$"
    record_result "$label" "$write_result" "$read_result"
  done
}
