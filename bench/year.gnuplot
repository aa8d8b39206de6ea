# Plots year.dat, which bench/measure-history writes.
set terminal pngcairo noenhanced size 900, 1000 font "sans,10"
set output "year.png"
set datafile missing "?"
set multiplot layout 5, 1
set lmargin 10
set xrange [0:*]
set yrange [0:*]
set offsets 0, 0, graph 0.2, 0
set grid
set key bottom right horizontal
set style data linespoints
set ylabel "ms"
plot "year.dat" skip 1 using 1:2 title "checkpoint (median)"
plot "year.dat" skip 1 using 1:3 title "restart and read", "" skip 1 using 1:4 title "empty disk and read"
set ylabel "MiB"
plot "year.dat" skip 1 using 1:5 title "largest peak RSS of a server"
plot "year.dat" skip 1 using 1:6 title "largest index"
set xlabel "rotations"
plot "year.dat" skip 1 using 1:7 title "etcd's database"
unset multiplot
