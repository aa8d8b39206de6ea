# Plots throughput.dat and timelines.dat. The caller sets workload_count.
set terminal pngcairo noenhanced size 1000, 120 + 28 * workload_count font "sans,10"
set output "throughput.png"
set xlabel "MiB/s (median)"
set xrange [0:*]
set yrange [workload_count - 0.5:-0.5]
set grid xtics
set key outside top center horizontal
set style fill solid noborder
plot "throughput.dat" using 2:0:(0):2:($0 - 0.35):0:ytic(1) with boxxyerror title "write", \
     "" using 3:0:(0):3:0:($0 + 0.35) with boxxyerror title "read"

if (system("wc -l < timelines.dat") + 0 > 0) {
  reset
  set terminal pngcairo noenhanced size 1000, 500 font "sans,10"
  set output "timelines.png"
  set xlabel "seconds"
  set ylabel "write MiB/s"
  set yrange [0:*]
  set grid
  set key outside bottom center horizontal
  plot for [block = 0:*] "timelines.dat" index block using 1:2 with lines linewidth 2 title columnheader(2)
}
