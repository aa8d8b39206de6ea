# Formats an array of runs. A workload's figures are the medians of its runs unless marked as worst.

def get_median: map(numbers) | sort | .[(length - 1) / 2 | floor];
def format_number($scale): if . == null then "" else . * $scale | round / $scale | tostring end;
def group_workloads: to_entries | group_by(.value.name) | sort_by(.[0].key) | map(map(.value));

def format_row($phase):
  def get_values($key): map(.["\($phase)_\($key)"]);
  (get_values("mib_per_s") | get_median) as $rate
  | (map(.["raw_\($phase)_mib_per_s"]) | get_median) as $raw_rate
  | get_values("latency_ms") as $latencies
  | [.[0].name, $phase, length,
     ($rate | format_number(1)),
     (get_values("mib_per_s") | min | format_number(1)),
     (if $raw_rate then 100 * $rate / $raw_rate else null end | format_number(10)),
     (get_values("seconds") | get_median | format_number(10)),
     ($latencies | map(.p50) | get_median | format_number(10)),
     ($latencies | map(.p99) | get_median | format_number(1)),
     ($latencies | map(.max) | max | format_number(1)),
     (get_values("server_cpu_s_per_gb") | get_median | format_number(100)),
     (get_values("peak_rss_mib") | max | format_number(1)),
     (if $phase == "write" then get_values("disk_bytes_per_byte") | get_median else null end
      | format_number(1000))]
  | "| \(join(" | ")) |";

def format_table:
  "| Workload | Phase | Runs | MiB/s | Worst | % of raw | s | p50 ms | p99 ms | Max ms | Server CPU s/GB | Peak RSS MiB | Disk bytes per byte |",
  "|---|---|\("--:|" * 11)",
  (group_workloads[] | format_row("write", "read"));

def format_throughput_data:
  group_workloads[]
  | [(.[0].name | tojson), (map(.write_mib_per_s) | get_median), (map(.read_mib_per_s) | get_median)]
  | join(" ");

# One gnuplot data block for the first write of each workload with a fault or on many hosts.
def format_timeline_data:
  group_workloads[][0] | select(.name | test("^(stragglers|outage|failover): ")) | .sample_interval_seconds as $interval
  | (.name | "seconds \(tojson)"),
    (.write_timeline_mib_per_s | to_entries[] | "\((.key + 0.5) * $interval) \(.value)"),
    "", "";
