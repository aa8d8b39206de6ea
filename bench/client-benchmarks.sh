# shellcheck shell=bash
# Workloads for the client library: stragglers and their rival remedies, isolation, I/O threads,
# few ranks and the cost of parity. Each function sets the variables of measurement.sh.
# shellcheck disable=SC2034,SC2154,SC2317

# Arguments: COUNT MIB_PER_S. Caps the first COUNT disks.
cap_first_disks() {
  for ((index = 0; index < $1; index++)); do cap_disk "$index" "$profile" "$2"; done
}

# Runs each straggler scenario whose label passes FILTER. Arguments: SERVER_COUNT MIB_PER_S
# A slow restart follows a healthy write; otherwise little of the data would be on the slow disk.
measure_stragglers() {
  local rate=$2 slow_rate=$((($2 + 5) / 10)) slow_count write_fault read_fault prefix phase
  local workload=(--processes 256 --transfer-size 4MiB --total-size "$(($1 * rate * 20))MiB")
  slow_in_mid_run() { sleep 4 && cap_first_disks "$slow_count" "$slow_rate"; }
  slow_from_start() { cap_first_disks "$slow_count" "$slow_rate"; }
  slow_and_recover() { slow_in_mid_run && sleep 6 && cap_first_disks "$slow_count" "$rate"; }
  # Arguments: LABEL WRITE_FAULT READ_FAULT SLOW_COUNT BENCH_OPTION...
  measure_scenario() {
    write_fault=$2 read_fault=$3 slow_count=$4
    measure_checkpoint "$prefix $1" "${workload[@]}" "${@:5}"
  }
  prepare_phase() { cap_first_disks 3 "$rate"; }

  create_capped_disks "$1" $((rate * 25 + 400))
  for profile in "${PROFILES[@]}"; do
    cap_disks "$profile" "$rate"
    prefix="straggler $1 $profile"
    local cluster_options=()
    measure_scenario healthy : : 0
    measure_scenario "healthy, avoidance off" : : 0 --avoid-stragglers=false
    for phase in write read; do
      measure_slow_phase "mid-run" slow_in_mid_run 1
      measure_slow_phase "mid-run, shared" slow_in_mid_run 1 --pattern shared
      measure_slow_phase "from the start" slow_from_start 1
      measure_slow_phase "recovering" slow_and_recover 1
      measure_slow_phase "three slow" slow_in_mid_run 3
    done
    cluster_options=(--redundancy none)
    measure_scenario "none, healthy" : : 0
    measure_scenario "none, write mid-run" slow_in_mid_run : 1
  done
  prepare_phase() { :; }
}

# Applies the fault to $phase. Arguments: LABEL FAULT_FUNCTION SLOW_COUNT BENCH_OPTION...
measure_slow_phase() {
  if [[ $phase == write ]]; then
    measure_scenario "write $1" "$2" : "${@:3}"
  else
    measure_scenario "read $1" : "$2" "${@:3}"
  fi
}

run_stragglers16() { measure_stragglers 16 100; }
run_stragglers64() { measure_stragglers 64 25; }

# One disk of 16 is slow throughout. The runs are short because most rivals are ten times slower.
run_rivals() {
  local profile=flash write_fault=slow_first_disk read_fault=slow_first_disk
  local workload=(--processes 16 --transfer-size 128MiB --total-size 2GiB)
  slow_first_disk() { cap_first_disks 1 10; }
  prepare_phase() { cap_first_disks 1 100; }
  create_capped_disks 16 600
  cap_disks flash 100
  measure_checkpoint "rivals: handoff" "${workload[@]}"
  measure_checkpoint "rivals: no remedy" "${workload[@]}" --avoid-stragglers=false
  STRIPEFLOW_MAX_SLICE_COUNT=16 measure_checkpoint "rivals: deeper windows" "${workload[@]}" \
    --avoid-stragglers=false
  prepare_phase() { cap_first_disks 1 100 && "$stripeflow" server drain --id 0 >/dev/null; }
  measure_checkpoint "rivals: left out of new files" "${workload[@]}" --avoid-stragglers=false
  prepare_phase() { :; }
}

# Arguments: CLUSTER_OPTION... The first run touches the memory, which a virtual machine maps lazily.
create_warm_memory_cluster() {
  local cluster_options=(--capacity 768MiB "$@")
  raw_rates='{}'
  create_plain_disks 16 /dev/shm
  create_cluster
  "$stripeflow" bench --processes 16 --total-size 9GiB >/dev/null
}

# Writes and reads on the running cluster. Arguments: LABEL BENCH_OPTION...
measure_warm() {
  is_selected "$1" || return 0
  for ((repeat = 0; repeat < ${REPEAT_COUNT:-3}; repeat++)); do
    sleep 1 # Lets the servers free the previous run's files.
    record_result "$1" "$("$stripeflow" bench --json "${@:2}")"
  done
}

run_threads() {
  for redundancy in "${REDUNDANCIES[@]}"; do
    create_warm_memory_cluster --redundancy "$redundancy"
    for size in 16MiB 256MiB; do
      for thread_count in 1 2 4 8; do
        measure_warm "threads $redundancy $size $thread_count" --processes 1 --transfer-size "$size" \
          --total-size 4GiB --client-threads "$thread_count"
      done
    done
  done
}

run_parity() {
  local -A total_sizes=([8KiB]=16 [47008]=64 [1MiB]=512 [16MiB]=1024) # MiB for each process.
  for redundancy in "${REDUNDANCIES[@]}"; do
    create_warm_memory_cluster --redundancy "$redundancy"
    for size in 8KiB 47008 1MiB 16MiB; do
      measure_warm "parity $redundancy 1 process $size" --processes 1 --transfer-size "$size" \
        --total-size "${total_sizes[$size]}MiB"
      for pattern in file-per-process shared strided; do
        measure_warm "parity $redundancy 16 processes $pattern $size" --processes 16 \
          --pattern "$pattern" --transfer-size "$size" --total-size "$((total_sizes[$size] * 4))MiB"
      done
    done
  done
}
