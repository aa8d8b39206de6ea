# shellcheck shell=bash
# Workloads for the client library: I/O threads, few ranks and the cost of parity. Each function sets
# the variables of measurement.sh.
# shellcheck disable=SC2034,SC2154,SC2317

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
