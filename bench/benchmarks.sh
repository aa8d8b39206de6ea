# shellcheck shell=bash
# The workloads of docs/performance.md. Each function sets the variables of measurement.sh.
# shellcheck disable=SC2034,SC2154,SC2317

readonly REDUNDANCIES=(parity none)
readonly PROFILES=(flash array)
readonly CHECKPOINT=(--processes 256 --total-size 8GiB)
readonly SMALL_CLUSTER_LARGE=(--processes 64 --pattern file-per-process --transfer-size 1MiB --total-size 2GiB)
readonly SMALL_CLUSTER_STRIDED=(--processes 64 --pattern strided --transfer-size 47008 --total-size 1GiB)

run_checkpoint() {
  create_capped_disks 16 1024
  for profile in "${PROFILES[@]}"; do
    cap_disks "$profile" 100
    for redundancy in "${REDUNDANCIES[@]}"; do
      local cluster_options=(--redundancy "$redundancy")
      for pattern in file-per-process shared; do
        for size in 1MiB 16MiB; do
          measure_checkpoint "checkpoint: $profile $redundancy $pattern $size" "${CHECKPOINT[@]}" \
            --pattern "$pattern" --transfer-size "$size"
        done
      done
      for reader_count in 96 192; do
        local read_options=(--processes "$reader_count")
        measure_checkpoint "checkpoint: $profile $redundancy file-per-process 1MiB, $reader_count readers" \
          "${CHECKPOINT[@]}"
      done
      read_options=()
    done
  done
}

run_small_cluster() {
  create_capped_disks 8 1024
  for profile in "${PROFILES[@]}"; do
    cap_disks "$profile" 100
    for redundancy in "${REDUNDANCIES[@]}"; do
      local cluster_options=(--redundancy "$redundancy")
      measure_checkpoint "small_cluster: $profile $redundancy 1MiB" "${SMALL_CLUSTER_LARGE[@]}"
      measure_checkpoint "small_cluster: $profile $redundancy strided" "${SMALL_CLUSTER_STRIDED[@]}"
    done
  done
}

# Arguments: DIRECTORY LABEL BENCH_OPTION...
run_mounted_workloads() {
  measure_directory "small_cluster: $2 1MiB" "$1" "${SMALL_CLUSTER_LARGE[@]}" "${@:3}"
  measure_directory "small_cluster: $2 strided" "$1" "${SMALL_CLUSTER_STRIDED[@]}" "${@:3}"
}

run_one_server() {
  local cluster_options=(--capacity 12GiB)
  create_plain_disks 1 "$work_directory"
  measure_raw_rates 8192
  measure_checkpoint "one_server: 64 processes 1MiB" --processes 64 --total-size 8GiB
  measure_checkpoint "one_server: 4000 processes 64KiB" --processes 4000 --transfer-size 64KiB --total-size 8GiB
}

run_one_client() {
  create_plain_disks 16 /dev/shm
  raw_rates='{}'
  for redundancy in "${REDUNDANCIES[@]}"; do
    local cluster_options=(--redundancy "$redundancy" --capacity 768MiB)
    for size in 16MiB 256MiB; do
      measure_checkpoint "one_client: $redundancy $size" --processes 1 --transfer-size "$size" --total-size 8GiB
    done
  done
}

run_overload() {
  create_capped_disks 1 5120
  cap_disks flash 100
  measure_checkpoint "overload: 2000 processes 2MiB" --processes 2000 --transfer-size 2MiB --total-size 4000MiB
}

run_scale_model() {
  create_capped_disks 64 864
  cap_disks flash 25
  for redundancy in "${REDUNDANCIES[@]}"; do
    local cluster_options=(--redundancy "$redundancy")
    measure_checkpoint "scale_model: $redundancy" --processes 4000 --transfer-size 4MiB --total-size 32000MiB
  done
}

# One unit for each call and server, as on 64 servers with 4 MiB calls; 47 times the servers' caches.
# Parity would be a fifth of the log here and is 3% there, so it is off.
run_restart() {
  local server_count=${RESTART_SERVER_COUNT:-8} call_count=${RESTART_CALL_COUNT:-24}
  local cluster_options=(--redundancy none) pattern repeat write_result start_time
  local workload=(--processes 4000 --transfer-size $((server_count * 64))KiB
    --total-size $((server_count * call_count * 250))MiB)
  # Arguments: LABEL READER_COUNT
  measure_restart() {
    record_result "restart: $pattern, $1, $2 readers" "$write_result" \
      "$(run_phase read : --pattern "$pattern" --transfer-size $((server_count * 64))KiB --processes "$2")"
  }
  create_capped_disks "$server_count" $((call_count * 290 + 400))
  for pattern in file-per-process shared; do
    is_selected "restart: $pattern" || continue
    for ((repeat = 0; repeat < ${REPEAT_COUNT:-3}; repeat++)); do
      cap_disks flash 100
      create_cluster
      write_result=$(run_phase write : "${workload[@]}" --pattern "$pattern")
      measure_restart flash 4000
      measure_restart flash 3040
      # The servers find the disks idle and fast, so no rewrite precedes the next readers.
      sleep 25
      for index in "${!disk_paths[@]}"; do cap_disk "$index" array 100; done
      measure_restart "array as written" 4000
      start_time=$SECONDS
      until get_status | jq --exit-status 'all(.servers[]; .rewrite_remaining_bytes == 0)' >/dev/null; do sleep 1; done
      write_result=$(jq ".idle_seconds = $((SECONDS - start_time))" <<<"$write_result")
      measure_restart "array after idle time" 3040
      measure_restart "array after idle time" 4000
    done
  done
}

# Each restart begins as soon as the restarted servers are healthy, with empty caches.
run_cold_restart() {
  local repeat reader_count write_result
  create_capped_disks 8 2304
  cap_disks array 100
  for ((repeat = 0; repeat < ${REPEAT_COUNT:-3}; repeat++)); do
    create_cluster
    write_result=$(run_phase write : --processes 4000 --transfer-size 512KiB --total-size 12000MiB)
    for reader_count in 4000 3040 4000 4000; do
      stop_cluster
      start_cluster
      wait_until_healthy
      record_result "cold_restart: $reader_count readers" "$write_result" \
        "$(run_phase read : --transfer-size 512KiB --processes "$reader_count")"
    done
  done
}

run_outage() {
  restart_first_server() {
    sleep 2
    kill -KILL "$(get_status | jq '.servers[0].pid')"
    sleep 5
    start_cluster
  }
  create_capped_disks 16 1024
  cap_disks flash 100
  measure_checkpoint "outage: healthy" "${CHECKPOINT[@]}" --transfer-size 4MiB
  local write_fault=restart_first_server read_fault=restart_first_server
  measure_checkpoint "outage: server down for 5 s" "${CHECKPOINT[@]}" --transfer-size 4MiB
}

# Keeps two checkpoints while the third is written, which fills 80% of the capacity.
run_steady_state() {
  local cluster_options=(--capacity 1280MiB) round write_result reader_pid
  local workload=(--processes 256 --transfer-size 4MiB --total-size 4GiB)
  create_capped_disks 16 1536
  cap_disks flash 100
  create_cluster
  "$stripeflow" bench --phase write --name round-0 "${workload[@]}" >/dev/null
  for round in {1..10}; do
    "$stripeflow" bench --json --phase read --name "round-$((round - 1))" --skewed-reads \
      --processes 16 >"$work_directory/cluster/reader.json" &
    reader_pid=$!
    write_result=$(run_phase write : --name "round-$round" "${workload[@]}")
    wait "$reader_pid"
    record_result "steady_state: rotation" "$(<"$work_directory/cluster/reader.json")" "$write_result"
    if ((round >= 2)); then "$stripeflow" rm --recursive "sf:/round-$((round - 2))"; fi
  done
}
