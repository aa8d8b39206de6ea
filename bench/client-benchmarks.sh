# shellcheck shell=bash
# Workloads for the client library: threads, few ranks, network faults and the cost of parity. Each function sets
# the variables of measurement.sh.
# shellcheck disable=SC2034,SC2154,SC2317

# Arguments: CLUSTER_OPTION... The first run touches the memory, which a virtual machine maps lazily.
create_warm_memory_cluster() {
  local cluster_options=(--capacity 864MiB "$@")
  raw_rates='{}'
  create_plain_disks 16 /dev/shm
  create_cluster
  "$stripeflow" bench --processes 16 --total-size 9GiB >/dev/null
  sleep 2 # Lets the servers free those files.
}

# Writes and reads on the running cluster. Arguments: LABEL BENCH_OPTION...
measure_warm() {
  is_selected "$1" || return 0
  for ((repeat = 0; repeat < ${REPEAT_COUNT:-3}; repeat++)); do
    sleep 1 # Lets the servers free the previous run's files.
    record_result "$1" "$("${launcher[@]}" "$stripeflow" bench --json "${@:2}")"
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

# Moves `stripeflow bench` to a network namespace that reaches the cluster's loopback addresses
# through the delay line. Arguments: DELAY_LINE_OPTION...
start_delay_line() {
  local ends_with_script=(setpriv --pdeathsig TERM)
  "${ends_with_script[@]}" "${stripeflow%/*}/../tests/bin/delay_line" cluster_side client_side "$@" &
  network_pids=($!)
  "${ends_with_script[@]}" unshare --net sleep infinity &
  network_pids+=($!)
  launcher=(nsenter "--net=/proc/$!/ns/net")
  sleep 0.5 # Lets the delay line open every queue before its device leaves this namespace.
  ip link set client_side netns "${network_pids[1]}"
  configure_device cluster_side 192.0.2.1 192.0.2.2/32
  configure_device client_side 192.0.2.2 127.0.0.0/8 "${launcher[@]}"
}

# Arguments: DEVICE ADDRESS PEER_NETWORK LAUNCHER...
configure_device() {
  "${@:4}" sysctl --quiet "net.ipv4.conf.$1.route_localnet=1"
  "${@:4}" ip address add "$2" peer "$3" dev "$1"
  "${@:4}" ip link set "$1" mtu 65000 txqueuelen 10000 up
}

stop_delay_line() {
  kill "${network_pids[@]}"
  wait "${network_pids[@]}" || true
  launcher=()
}

# Synchronous processes on 16 capped disks, on loopback and with a round trip of 2 ms.
run_few_ranks() {
  # Arguments: LABEL
  measure_rank_counts() {
    local -A total_sizes=([1 1MiB]=192 [1 16MiB]=1024) # MiB; the default lasts 2 s at the caps.
    for rank_count in 1 16 64; do
      for size in 1MiB 16MiB; do
        measure_warm "few ranks $redundancy $1 $rank_count x $size" --processes "$rank_count" \
          --transfer-size "$size" --total-size "${total_sizes[$rank_count $size]:-3072}MiB"
      done
    done
  }
  create_capped_disks 16 640
  cap_disks flash 100
  for redundancy in "${REDUNDANCIES[@]}"; do
    local cluster_options=(--redundancy "$redundancy")
    create_cluster
    measure_rank_counts loopback
    start_delay_line --delay-us 1000 --queue-count 4
    measure_rank_counts "2 ms"
    mkdir "$work_directory/mount"
    "${launcher[@]}" "$stripeflow" mount "$work_directory/mount" >/dev/null
    launcher+=("$stripeflow" run --)
    measure_warm "few ranks $redundancy 2 ms preload 1 x 1MiB" --processes 1 --transfer-size 1MiB \
      --total-size 120MiB --directory "$work_directory/mount"
    unmount_cluster
    stop_delay_line
  done
}

# Slow connection attempts, and outages in which every packet is lost.
run_network_faults() {
  local profile=flash workload=(--processes 32 --transfer-size 1MiB --total-size 640MiB --timeout 90s)
  drop_packets() {
    sleep 2 && ip route add blackhole 192.0.2.2 table local
    sleep "$seconds" && ip route delete blackhole 192.0.2.2 table local
  }
  create_capped_disks 8 200
  cap_disks flash 20
  for seconds in 0 3 6 12; do
    start_delay_line --syn-delay-ms $((seconds * 1000))
    measure_checkpoint "network: SYN delayed by $seconds s" "${workload[@]}"
    stop_delay_line
  done
  start_delay_line
  for seconds in 4 7 14 27; do
    write_fault=drop_packets read_fault=drop_packets \
      measure_checkpoint "network: outage of $seconds s" "${workload[@]}"
  done
  stop_delay_line
}
