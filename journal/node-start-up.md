# Starting 17 JVMs on one machine

The default cluster has to start on 2 cores as well as on 32, and every fault test pays for a
restart. Start-up is almost all CPU: a node used about 8 CPU-seconds before it served.

All figures are single runs on JDK 17 and a 32-core machine that other builds and tests were
sharing (load average 50 to 115), so trust the CPU column more than the wall clock.

| `cenotaph up`, 17 new nodes | CPU-seconds | Wall, s | Resident, MiB in all |
|---|---|---|---|
| G1, both compilers, 4 cores seen | 139 | 13.8 | 3,466 |
| with a class-data archive | 80 | 9.1 | 3,598 |
| C1 alone | 72 | 11.1 | 2,774 |
| C1 alone, with the archive | 39 | 6.5 | 2,964 |

**C1 alone** halves the cost, but gives up peak speed. So the launcher uses it only where there are
more than four nodes a core, and the demo uses it always. The threshold of four is a guess. The demo
took 14 s on 32 cores, and 112 s pinned to two of the shared cores, 54 s of it starting up.

**A class-data archive** saves another 42 to 45%, and is not used yet. Making one takes a training
run of a cluster (`-XX:DumpLoadedClassList`, 12,442 lines merged over all nodes) and then
`-Xshare:dump`: 17 CPU-seconds for a 97 MB file, tied to the exact jars and JDK. A checkout would pay
that after every edit. It would suit a release, or a long test run, which can pass it in
`CENOTAPH_NODE_OPTS`.

**Thread pools** are sized by one flag, `ActiveProcessorCount` of at most 4, rather than one for each
pool. The 17 nodes have about 870 threads when idle. That number of cores, the heap limit and G1's
pause goal were chosen on paper, and have not been tuned under load.

## Knowing that a node is alive

`ProcessHandle` counts a zombie as alive, and in a container with no init a killed node stays one.
Its command line is also cut short, and the class path comes first. So the launcher reads `/proc`: a
pid counts only if its last argument is the node's `node.json`, which also makes a reused pid
harmless with no extra state. A dying process loses its command line before it closes its files, so
an empty one means "look again", or a restart could meet the old process's lock. The price is that
the launcher needs Linux.

The lock files lie beside the folders that they guard, because a restore replaces the data folder
and a lock inside it would go too.

## Rebuilding under running nodes

Maven rewrites a jar in place, and a JVM loads classes from it lazily. `bin/build-if-needed` copies
each build to a folder named by a hash of the sources' paths, sizes and times, with third-party jars
hard-linked. A hash rather than "newer than the build" also notices a deleted file.

## An authority node's parts start side by side

No store takes a write while the whole authority starts. Samples of the main thread showed no one slow step: Jackson, gRPC, Jetty, the fence log, RocksDB and Ratis each took a
few tenths of a second, in turn. The two Raft groups now start on threads of their own while the HTTP server starts.

Five killed nodes with a million tombstones were started on an idle machine, with the class-data archive. All were ready after 2.5, 2.6 and 2.4 s, against 3.2, 2.8 and 2.8 before, in turn.
The two builds also differed in unrelated work. A first comparison showed 2.2 s against 5.0, but the older build's archive had been made without its jars.

That is a small part of the 7 s that writes wait in `authority-restart.json`, of which 2 s are the outage itself. More frequent snapshots would shorten the replay. They were not tried,
since a snapshot holds up the thread that applies commands.
