#!/bin/bash
# Builds the fuzzers with clang, ASan and UBSan in BUILD_DIRECTORY, and runs them together for
# SECONDS. The corpora, the logs and any failing input stay in BUILD_DIRECTORY/runs.
set -euo pipefail

if [[ $# -ne 2 ]]; then
  echo "usage: $0 BUILD_DIRECTORY SECONDS" >&2
  exit 2
fi
build_directory=$1
duration_s=$2
source_directory=$(realpath "$(dirname "$0")/../..")

# Not all of `undefined`: clang 14 cannot compile coroutines with its `function` check.
undefined=alignment,bounds,builtin,float-cast-overflow,integer-divide-by-zero,nonnull-attribute,null
undefined+=,pointer-overflow,shift,signed-integer-overflow
cmake -S "$source_directory" -B "$build_directory" -G Ninja --log-level=WARNING \
  -DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++ \
  -DSTRIPEFLOW_SANITIZE="address,$undefined,fuzzer-no-link"
cmake --build "$build_directory" --target fuzzers \
  --parallel "${JOB_COUNT:-$("$source_directory/scripts/get-job-count")}"

declare -A run_directories
for fuzzer in "$build_directory"/fuzzers/*; do
  run_directory=$build_directory/runs/$(basename "$fuzzer")
  mkdir -p "$run_directory/corpus"
  "$fuzzer" -seed=1 -max_total_time="$duration_s" -max_len=1024 -len_control=0 -timeout=120 \
    -malloc_limit_mb=256 -artifact_prefix="$run_directory/" "$run_directory/corpus" \
    >"$run_directory/log" 2>&1 &
  run_directories[$!]=$run_directory
done

exit_status=0
for pid in "${!run_directories[@]}"; do
  line_count=2
  wait "$pid" || exit_status=1 line_count=60
  tail --verbose --lines="$line_count" "${run_directories[$pid]}/log"
done
exit "$exit_status"
