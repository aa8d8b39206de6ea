# shellcheck shell=bash
# Workloads in which a server is lost for good, through `stripeflow run` and without an operator.
# shellcheck disable=SC2034,SC2154,SC2317

# The duration of a healthy phase. The fault starts after a tenth of it.
readonly FAILOVER_SECONDS=${FAILOVER_SECONDS:-60}

get_server_pid() { get_status | jq ".servers[$1].pid"; }
wait_for_peak() { sleep $((FAILOVER_SECONDS / 10)); }
kill_first_server() { wait_for_peak && kill -KILL "$(get_server_pid 0)"; }
pause_first_server() { wait_for_peak && kill -STOP "$(get_server_pid 0)"; }
hang_first_disk() { wait_for_peak && fsfreeze --freeze "${disk_paths[0]}"; }

# The first host has the servers whose ids are multiples of `domain_count`.
kill_first_host() {
  local pids
  wait_for_peak
  mapfile -t pids < <(get_status | jq ".servers[] | select(.id % $domain_count == 0) | .pid")
  kill -KILL "${pids[@]}"
}

# Drops the packets of the first server's port. It still reaches the metadata service.
cut_off_first_server() {
  local port field
  port=$(get_status | jq --raw-output '.servers[0].address | sub(".*:"; "")')
  wait_for_peak
  tc qdisc add dev lo root handle 1: htb
  tc class add dev lo parent 1: classid 1:1 htb rate 1mbps
  tc qdisc add dev lo parent 1:1 pfifo limit 0
  for field in dport sport; do
    tc filter add dev lo parent 1: protocol ip u32 match ip "$field" "$port" 0xffff flowid 1:1
  done
}

# Argument: STATE
wait_for_first_server() {
  until [[ $(get_status | jq --raw-output '.servers[0].state') == "$1" ]]; do sleep 0.2; done
}

# Each server stays down for longer than its lease, and the next one follows when it is healthy.
reboot_servers_in_turn() {
  local index
  for ((index = 0; index < ${REBOOT_COUNT:-2}; index++)); do
    wait_for_peak
    kill -KILL "$(get_server_pid "$index")"
    sleep 15
    start_cluster
    wait_until_healthy
  done
}

end_outage() {
  local pid
  fsfreeze --unfreeze "${disk_paths[0]}" 2>/dev/null || true
  pid=$(get_server_pid 0)
  if [[ $pid != null ]]; then kill -CONT "$pid"; fi
  remove_faults
}

# Arguments: write|read FAULT_FUNCTION BENCH_OPTION... Adds the mean throughput from 25 s after the
# fault to the last tenth of the phase.
run_outage_phase() {
  local phase=$1 fault=$2
  shift 2
  "$fault" >/dev/null &
  "$stripeflow" run -- "$stripeflow" bench --json --phase "$phase" --directory "$work_directory/mount" "$@" |
    jq --arg phase "$phase" --argjson start $((FAILOVER_SECONDS / 10 + 25)) '
      with_entries(select(.key | test("^(\($phase)_|sample_)"))) | .sample_interval_seconds as $interval
      | .["\($phase)_later_mib_per_s"] = (.["\($phase)_timeline_mib_per_s"]
        | .[$start / $interval | floor : length * 0.9 | floor] | if length > 0 then add / length else null end)'
  wait $!
}

# The fault of the write lasts through the restart. Arguments: LABEL WRITE_FAULT READ_FAULT BENCH_OPTION...
measure_outage() {
  local label="$prefix $1" repeat write_result read_result
  is_selected "$label" || return 0
  for ((repeat = 0; repeat < ${REPEAT_COUNT:-3}; repeat++)); do
    create_cluster
    mount_cluster preload
    write_result=$(run_outage_phase write "$2" "${workload[@]}" "${@:4}")
    read_result=$(run_outage_phase read "$3" "${workload[@]}" "${@:4}")
    end_outage
    record_result "$label" "$write_result" "$read_result"
  done
}

# The servers stand for four hosts. The files are smaller, because parity takes a larger share.
measure_host_loss() {
  local domain_count=4
  local cluster_options=(--failure-domains "$domain_count" --rebuild-reserve off)
  measure_outage "hosts of several disks, healthy" : : --total-size "$((server_count * rate * FAILOVER_SECONDS * 6 / 10))MiB"
  measure_outage "a host dies in the write" kill_first_host : --total-size "$((server_count * rate * FAILOVER_SECONDS * 5 / 10))MiB"
}

# After the rebuild of one server, a second one is killed during the restart.
measure_second_loss() {
  local cluster_options=(--rebuild-delay 0s)
  rebuild_then_kill_second_server() {
    kill -KILL "$(get_server_pid 0)"
    wait_for_first_server rebuilt
    grep --no-filename --only-matching 'the rebuild of shard=0 ended.*' "$cluster_directory"/logs/server-*.log >&2
    kill -KILL "$(get_server_pid 1)"
  }
  local label="$prefix second loss after the rebuild" write_result
  is_selected "$label" || return 0
  create_cluster
  mount_cluster preload
  write_result=$(run_outage_phase write : "${workload[@]}")
  rebuild_then_kill_second_server
  record_result "$label" "$write_result" "$(run_outage_phase read : "${workload[@]}")"
}

count_rebuilt_bytes() { get_status | jq '.servers[0].rebuilt_bytes // 0'; }
list_rebuild_messages() { grep --no-filename --only-matching "the rebuild of shard=0 $1.*" "$cluster_directory"/logs/server-*.log; }
wait_for_rebuild_message() { until list_rebuild_messages "$1"; do sleep 0.1; done; }

# Writes a checkpoint, and kills a server whose rebuild starts after 2 s. With `checkpoint`, a second
# one is written meanwhile; `healthy` writes it without a fault. The first one is then verified.
# Arguments: LABEL idle|checkpoint|healthy BENCH_OPTION...
measure_rebuild() {
  local label="$prefix $1" mode=$2 cluster_options=(--rebuild-delay 2s) repeat write_result results message
  is_selected "$label" || return 0
  for ((repeat = 0; repeat < ${REPEAT_COUNT:-3}; repeat++)); do
    results=()
    create_cluster
    mount_cluster preload
    write_result=$(run_outage_phase write : "${workload[@]}" "${@:3}")
    if [[ $mode != healthy ]]; then
      kill -KILL "$(get_server_pid 0)"
      wait_for_rebuild_message starts >/dev/null
    fi
    if [[ $mode != idle ]]; then
      write_result=$(run_outage_phase write : "${workload[@]}" "${@:3}" --name second)
      results+=("{\"rebuilt_bytes_after_write\": $(count_rebuilt_bytes)}")
    fi
    if [[ $mode != healthy ]]; then
      message=$(wait_for_rebuild_message ended)
      results+=("$(jq --raw-input 'capture("after (?<ms>[0-9]+) ms: rebuilt_bytes=(?<bytes>[0-9]+)") | map_values(tonumber)
        | {rebuilt_bytes: .bytes, rebuild_mib_per_s: (.bytes / 1048576 / .ms * 1000)}' <<<"$message")")
    fi
    record_result "$label" "$write_result" "${results[@]}" "$(run_outage_phase read : "${workload[@]}" "${@:3}")"
  done
}

run_rebuild() {
  local server_count=${FAILOVER_SERVER_COUNT:-16} rate=${FAILOVER_MIB_PER_S:-25} prefix=rebuild:
  local disk_mib=$((rate * ${REBUILD_SECONDS:-20}))
  local workload=(--processes $((server_count * 8)) --transfer-size 4MiB --total-size "$((server_count * disk_mib))MiB")
  create_capped_disks "$server_count" $((disk_mib * 5 / 2 + 384))
  cap_disks flash "$rate"
  measure_rebuild idle idle
  measure_rebuild "idle, shared file" idle --pattern shared
  measure_rebuild "idle, 16 MiB" idle --transfer-size 16MiB
  measure_rebuild "healthy checkpoint" healthy
  measure_rebuild "checkpoint during it" checkpoint
  cap_disks array "$rate"
  measure_rebuild "array, idle" idle
}

run_failover() {
  local server_count=${FAILOVER_SERVER_COUNT:-16} rate=${FAILOVER_MIB_PER_S:-25} profile=flash prefix=failover:
  local workload=(--processes $((server_count * 8)) --transfer-size 4MiB
    --total-size "$((server_count * rate * FAILOVER_SECONDS * 9 / 10))MiB")
  create_capped_disks "$server_count" $((rate * FAILOVER_SECONDS * 3 / 2 + 384))
  cap_disks "$profile" "$rate"
  measure_outage healthy : :
  measure_outage "killed in the write" kill_first_server :
  measure_outage "killed in the restart" : kill_first_server
  measure_outage "paused in the write, shared file" pause_first_server : --pattern shared
  measure_outage "hung disk in the write" hang_first_disk :
  measure_outage "cut off in the write" cut_off_first_server :
  measure_outage "rolling reboot in the write" reboot_servers_in_turn :
  measure_outage "starved CPU in the write" starve_cpu :
  measure_second_loss
  measure_host_loss
  profile=array
  cap_disks "$profile" "$rate"
  measure_outage "array healthy, 1 MiB" : : --transfer-size 1MiB
  measure_outage "array slow disk, 1 MiB" slow_disk : --transfer-size 1MiB
}
