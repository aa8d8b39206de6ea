# shellcheck shell=bash
# The same workloads through the C API, the mount and the preload library.
# shellcheck disable=SC2034,SC2154,SC2317

readonly PAGE_LIMIT_PATH=/proc/sys/fs/fuse/max_pages_limit
INTERFACES=(api mount preload)
# The mount with requests of 16 MiB, which Linux 6.13 added.
if [[ -w $PAGE_LIMIT_PATH ]]; then INTERFACES+=(mount-16MiB); fi

# The kernel reads its limit once, at the start of a mount. Argument: INTERFACE
mount_cluster() {
  local page_limit=
  mkdir "$work_directory/mount"
  if [[ $1 == mount-16MiB ]]; then
    page_limit=$(<"$PAGE_LIMIT_PATH")
    echo 4097 >"$PAGE_LIMIT_PATH"
  fi
  "$stripeflow" mount "$work_directory/mount" >/dev/null || rmdir "$work_directory/mount"
  if [[ -n $page_limit ]]; then echo "$page_limit" >"$PAGE_LIMIT_PATH"; fi
  [[ -d $work_directory/mount ]]
}

# Sets `launcher` and `interface_options`. Argument: INTERFACE
select_interface() {
  interface_options=(--directory "$work_directory/mount")
  launcher=()
  case $1 in
    api) interface_options=() ;;
    preload) launcher=("$stripeflow" run --) ;;
    write-behind) launcher=("$stripeflow" run --write-behind --) ;;
  esac
}

# Calls measure_checkpoint for each of `interfaces`, alternately. Arguments: LABEL BENCH_OPTION...
measure_interfaces() {
  local interface interface_options launcher round
  prepare_phase() { mount_cluster "$interface"; }
  for ((round = 0; round < ${REPEAT_COUNT:-3}; round++)); do
    for interface in "${interfaces[@]}"; do
      select_interface "$interface"
      REPEAT_COUNT=1 measure_checkpoint "$1 $interface" "${@:2}" "${interface_options[@]}"
    done
  done
  prepare_phase() { :; }
}

# What a model sends, through `stripeflow run`.
run_model_calls() {
  local interfaces=(preload) workload=(--processes 256 --total-size 6GiB)
  create_capped_disks 16 1024
  for profile in "${PROFILES[@]}"; do
    cap_disks "$profile" 100
    measure_interfaces "model_calls: $profile 16MiB" "${workload[@]}" --transfer-size 16MiB
    measure_interfaces "model_calls: $profile shared 1MiB" "${workload[@]}" --pattern shared
    measure_interfaces "model_calls: $profile shared 1KiB..8MiB" "${workload[@]}" --pattern shared \
      --transfer-size 1KiB..8MiB
    measure_interfaces "model_calls: $profile strided 47008" --processes 256 --total-size 2GiB \
      --pattern strided --transfer-size 47008
  done
  create_capped_disks 8 700
  cap_disks flash 100
  measure_interfaces "model_calls: flash strided 47008 on 8 disks" --processes 64 --total-size 1100MiB \
    --pattern strided --transfer-size 47008
}

# The first table of docs/performance.md: large and small calls with each redundancy.
run_main_job() {
  local interfaces=(preload) cluster_options=() redundancy workload=(--processes 256 --total-size 6GiB)
  local strided=(--processes 256 --total-size 2GiB --pattern strided --transfer-size 47008)
  create_capped_disks 16 1024
  cap_disks flash 100
  for redundancy in parity none parity2; do
    cluster_options=(--redundancy "$redundancy")
    measure_interfaces "main_job: flash $redundancy 16MiB" "${workload[@]}" --transfer-size 16MiB
    measure_interfaces "main_job: flash $redundancy shared 1MiB" "${workload[@]}" --pattern shared
    measure_interfaces "main_job: flash $redundancy strided 47008" "${strided[@]}"
  done
  cluster_options=()
  cap_disks array 100
  measure_interfaces "main_job: array parity 16MiB" "${workload[@]}" --transfer-size 16MiB
  measure_interfaces "main_job: array parity shared 1MiB" "${workload[@]}" --pattern shared
}

run_interfaces() {
  local interfaces=(api mount preload)
  create_capped_disks 16 1024
  for profile in "${PROFILES[@]}"; do
    cap_disks "$profile" 100
    for pattern in file-per-process shared; do
      for size in 1MiB 16MiB; do
        measure_interfaces "interfaces: $profile $pattern $size" "${CHECKPOINT[@]}" --pattern "$pattern" \
          --transfer-size "$size"
      done
    done
  done
  interfaces=("${INTERFACES[@]}")
  local cluster_options=(--capacity 768MiB)
  create_plain_disks 16 /dev/shm
  raw_rates='{}'
  for size in 16MiB 256MiB; do
    measure_interfaces "interfaces: one client $size" --processes 1 --transfer-size "$size" --total-size 4GiB
  done
}
