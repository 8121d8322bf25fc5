# Draws the output of testing/bench/sweep as an SVG.
set terminal svg size 720,400 font "sans-serif,13" background "white"
set xlabel "Thousands of synced writes a second"
set ylabel "Write latency, ms"
set xrange [0:*]
set offsets 0, 50, 0, 0
set yrange [2:500]
set logscale y
set grid
set key top left reverse Left
plot ARG1 skip 1 using ($1 / 1000):3 with points pointtype 7 title "p99 of the slowest store", \
     ARG1 skip 1 using ($1 / 1000):2 with points pointtype 5 title "p50", \
     25 dashtype 2 linecolor "gray40" title "The gate on p99"
