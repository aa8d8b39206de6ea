# shellcheck shell=bash
# Workloads with a slow server. Each function sets the variables of measurement.sh.
# shellcheck disable=SC2034,SC2154,SC2317

# The duration of a healthy phase. A fault in mid-run starts after a fifth of it.
readonly STRAGGLER_SECONDS=${STRAGGLER_SECONDS:-30}
readonly CPU_GROUP=/sys/fs/cgroup/cpu/stripeflow-$$

# The functions below use the caller's `rate` (MiB/s of a healthy disk) and `profile`.

# Arguments: COUNT MIB_PER_S
cap_first_disks() {
  local index
  for ((index = 0; index < $1; index++)); do cap_disk "$index" "$profile" "$2"; done
}

wait_for_mid_run() { sleep $((STRAGGLER_SECONDS / 5)); }

slow_disk_from_start() { cap_first_disks 1 $((rate / 10)); }
slow_disk() { wait_for_mid_run && slow_disk_from_start; }
slow_three_disks() { wait_for_mid_run && cap_first_disks 3 $((rate / 10)); }
slow_disk_and_recover() { slow_disk && sleep $((STRAGGLER_SECONDS / 3)) && cap_first_disks 1 "$rate"; }

# Limits each direction of the first server's port to a tenth of `rate`, behind a queue of 100 ms.
slow_link() {
  local port class=0 field byte_rate=$((rate * 1024 * 1024 / 10))
  port=$(get_status | jq --raw-output '.servers[0].address | sub(".*:"; "")')
  wait_for_mid_run
  tc qdisc add dev lo root handle 1: htb
  for field in dport sport; do
    class=$((class + 1))
    tc class add dev lo parent 1: classid "1:$class" htb rate "${byte_rate}bps" quantum 65536
    tc qdisc add dev lo parent "1:$class" bfifo limit $((byte_rate / 10))
    tc filter add dev lo parent 1: protocol ip u32 match ip "$field" "$port" 0xffff flowid "1:$class"
  done
}

# Argument: PID. Prints the CPU time of all its threads in microseconds.
get_cpu_microseconds() { awk '{ sum += $1 } END { printf "%d\n", sum / 1000 }' "/proc/$1"/task/*/schedstat; }

# Limits the first server to a tenth of the CPU time that it has used in the preceding second.
starve_cpu() {
  local pid initial_time used_time
  pid=$(get_status | jq '.servers[0].pid')
  sleep $((STRAGGLER_SECONDS / 5 - 1))
  initial_time=$(get_cpu_microseconds "$pid")
  sleep 1
  used_time=$(($(get_cpu_microseconds "$pid") - initial_time))
  mkdir "$CPU_GROUP"
  # The kernel's smallest quota is 1 ms.
  echo 1000 >"$CPU_GROUP/cpu.cfs_quota_us"
  echo $((used_time > 10000 ? 10 ** 10 / used_time : 10 ** 6)) >"$CPU_GROUP/cpu.cfs_period_us"
  echo "$pid" >"$CPU_GROUP/cgroup.procs"
}

remove_faults() {
  cap_first_disks 3 "$rate"
  if [[ $(tc qdisc show dev lo) == *htb* ]]; then tc qdisc delete dev lo root; fi
  if [[ -d $CPU_GROUP ]]; then
    xargs --no-run-if-empty --max-args=1 --arg-file="$CPU_GROUP/cgroup.procs" >"$CPU_GROUP/../cgroup.procs"
    rmdir "$CPU_GROUP"
  fi
}

# Applies a fault to the write, and in another run to the restart. The latter needs a healthy write,
# because otherwise little of the data would be on the slow server.
# Arguments: LABEL FAULT_FUNCTION BENCH_OPTION...
measure_fault() {
  local write_fault=$2 read_fault=:
  measure_checkpoint "$prefix $1, in the write" "${workload[@]}" "${@:3}"
  write_fault=: read_fault=$2
  measure_checkpoint "$prefix $1, in the restart" "${workload[@]}" "${@:3}"
}

measure_library_stragglers() {
  measure_checkpoint "$prefix healthy" "${workload[@]}"
  measure_checkpoint "$prefix healthy, avoidance off" "${workload[@]}" --avoid-stragglers=false
  measure_fault "slow disk" slow_disk
  measure_fault "slow disk, shared file" slow_disk --pattern shared
  measure_fault "slow disk from the start" slow_disk_from_start
  measure_fault "slow disk that recovers" slow_disk_and_recover
  measure_fault "slow disk that recovers, avoidance off" slow_disk_and_recover --avoid-stragglers=false
  measure_fault "three slow disks" slow_three_disks
  measure_fault "slow link" slow_link
  measure_fault "starved CPU" starve_cpu
}

measure_unprotected_stragglers() {
  local cluster_options=(--redundancy none)
  measure_checkpoint "$prefix none healthy" "${workload[@]}"
  local write_fault=slow_disk
  measure_checkpoint "$prefix none slow disk, in the write" "${workload[@]}"
}

measure_preload_stragglers() {
  local launcher=("$stripeflow" run --) workload=("${workload[@]}" --directory "$work_directory/mount")
  prepare_phase() { mkdir "$work_directory/mount" && "$stripeflow" mount "$work_directory/mount" >/dev/null; }
  measure_checkpoint "$prefix preload healthy" "${workload[@]}"
  measure_fault "preload slow disk" slow_disk
  prepare_phase() { :; }
}

# Arguments: SERVER_COUNT PROCESS_COUNT MIB_PER_S
measure_stragglers() {
  local rate=${STRAGGLER_MIB_PER_S:-$3} profile prefix
  local workload=(--processes "$2" --transfer-size 4MiB --total-size "$(($1 * rate * STRAGGLER_SECONDS))MiB")
  finish_phase() { remove_faults; }
  create_capped_disks "$1" $((rate * STRAGGLER_SECONDS * 3 / 2 + 320))
  for profile in "${PROFILES[@]}"; do
    cap_disks "$profile" "$rate"
    prefix="stragglers: $1 $profile"
    measure_library_stragglers
    measure_unprotected_stragglers
    measure_preload_stragglers
  done
  finish_phase() { :; }
}

run_stragglers() { measure_stragglers 16 256 50; }
run_stragglers64() { measure_stragglers 64 512 20; }

# One disk of 16 is slow throughout. The runs are short because most rivals are ten times slower.
run_rivals() {
  local rate=50 profile=flash write_fault=slow_disk_from_start read_fault=slow_disk_from_start
  local workload=(--processes 16 --transfer-size 64MiB --total-size 3GiB)
  finish_phase() { remove_faults; }
  create_capped_disks 16 600
  cap_disks "$profile" "$rate"
  measure_checkpoint "rivals: handoff" "${workload[@]}"
  workload+=(--avoid-stragglers=false)
  measure_checkpoint "rivals: no remedy" "${workload[@]}"
  STRIPEFLOW_MAX_SLICE_COUNT=16 measure_checkpoint "rivals: deeper windows" "${workload[@]}"
  # Draining removes the server, so the restart needs no preparation.
  prepare_phase() {
    if [[ $(get_status | jq '.servers[0].id') == 0 ]]; then "$stripeflow" server drain --id 0 >/dev/null; fi
  }
  measure_checkpoint "rivals: left out of new files" "${workload[@]}"
  prepare_phase() { :; }
  finish_phase() { :; }
}
