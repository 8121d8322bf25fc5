# Forty JVMs on one machine: classes, heaps and compilers

## The problem

With three copies, `main.json` runs 40 processes. They took 48.5 GB under load, and an idle node took 1 GB. A start took 7 to 8 CPU-s.
In the first minute of traffic the compilers took 3.6 cores, which was more than any thread of the product.

The young generation, the collector's threads and the compilers' thresholds have [changed since](three-copies-tail.md#what-was-kept).

All figures are for JDK 17 on a 32-vCPU EPYC virtual machine. It was shared unless a table says otherwise.

## Starting

One key-value node was killed and started again until it served, twice for each row. The load average was about 8.
Each row adds its change to those above it. Memory is the proportional set size, which counts the shared archive once.

| | CPU-s | Until it serves, s | MiB |
|---|---|---|---|
| Before | 7.0, 8.1 | 2.7, 3.0 | 961 |
| A small first heap, not touched in advance | 5.7, 5.4 | 2.4, 2.3 | 259 |
| A class-data archive | 3.5, 3.3 | 1.5, 1.4 | 238 |
| Netty's flight recorder events turned off | 3.0, 2.8 | 1.6, 1.5 | 236 |

The last row was an accident. The archive's warnings named generated JFR classes, which showed that Netty 4.2 sets up the flight
recorder in every process. Half of what remains is the compilers, so the goal of 2.5 CPU-s is missed by a little.

A node that was busy must also replay its log. With 630,000 records past the checkpoint, at a load average of 60, an append log served after 3.8 s,
a key-value store after 4.1 and a search store after 7.5. So the goal of 3 s holds only for a node with little to replay. With the old, large young
generation those took 3.2, 3.8 and 6.3 s, which is a price of the small heaps.

An archive fits one JDK and one set of jars at one path, so a release cannot contain one. Making it takes 20 to 30 s on one core.

| Who makes it | Verdict |
|---|---|
| The build, from a training run, as the tests did | It needs ports and a minute after every edit, and does nothing for a release. |
| The first `up`, from what its own nodes load | Not built. The list is never stale, but the first topology decides it, and a node in the foreground has no launcher. |
| The first command of any kind, from a list in the repository | Built first. We had guessed 8 s, and `--version` took 30. |
| **`archive-classes` at installation, or `up` and `bench` in the background, from that list** | Chosen. Nothing waits, and a stale list only makes some classes load as before. |

Leaving out the lambdas, or the archived heap objects, shortened the 30 s to 20 to 25. That was not enough to wait for.

## Heaps

The old heaps were large and touched in advance, because a first touch inside a pause is slow (`write-tail.md`).
These are single runs of a short `main.json` with three copies, at load averages of about 80:

| Young generation | Writes/s | All processes, GB | A ledger primary's pauses in 33 s |
|---|--:|--:|---|
| 358 MiB or more, touched in advance | 200,000 | 48.5 | Not recorded |
| From 32 MiB, and the heap grows when pauses take 1% of the time | 200,000 | 30.0 | 128, median 25 ms |
| 64 MiB, and the heap grows when it is half full | 150,000 | 18.7 | 88, median 4.3 ms |

The middle row was our first idea of following the load, and it failed twice over. A pause that waits for a core misses its goal,
so G1 shrank the young generation to its least. Those pauses then grew every busy heap to its limit, which bought nothing.

On a quiet machine, with one copy at 400,000 writes/s, one run each:

| Young generation | Worst store's p99, ms | CPU-s a million | GB | Pauses in 16 s; median, longest in ms |
|---|--:|--:|--:|---|
| As before | 90 | 45.9 | 26.8 | 98; 6.4, 26 |
| 160 MiB | 73 | 44.1 | 13.9 | 226; 4.0, 16 |
| 64 MiB | 74 | 44.7 | 12.0 | 577; 4.2, 24 |
| 64 MiB, two collector threads, compiling three times sooner | 68 | 43.2 | 12.6 | 577; 3.6, 17 |

The host was a little busier in the first run, so the p99s show only that small heaps did no harm at that level. A pause takes about
4 ms whatever the size, so a small young generation costs its frequency. It now starts at 64 MiB, and may grow to a tenth of the
heap's limit on a node whose heap has grown. On a crowded machine a collection uses two threads.

## Compilers

A busy machine cannot compare two runs. But the three queues, the three workers' stores and the replicas get equal traffic, so one run
can give each of them other options. The figures are thousandths of a core, for compilers + everything else, 10 to 45 s into the traffic.

| Options | A queue's follower | A worker store's primary | A ledger replica |
|---|---|---|---|
| First run: the defaults | 56 + 198 | 73 + 139 | 76 + 302 |
| The optimising compiler only for code that is ten times hotter | 21 + 218 | 25 + 163 | 24 + 366 |
| The quick compiler alone | 9 + 185 | 11 + 132 | 6 + 344 |
| Second run: the defaults | 66 + 232 | 79 + 213 | 71 + 374 |
| Ten times hotter, and no branch or type profiles | 17 + 262 | 23 + 256 | 25 + 447 |
| Three times hotter, and half the inlining | 29 + 282 | 46 + 258 | 47 + 448 |

Compiling less only moves the time into the product's threads, so the compilers' settings stay. The quick compiler alone wins the first minute
by up to a third, because its code gathers no profile. It was rejected all the same. The compilers' cost passes, while a busy node's
14% does not. The fast forms of TLS's ciphers also need the optimising compiler.

A longer run showed when it passes. Three key-value stores with three copies took 15,000 writes/s each, at a load average of up to 200.
The third tried a mixture: compiler directives kept the optimising compiler for the engines, the log, checksums and ciphers.
The figures are for a store's three nodes together.

| Seconds of traffic | The defaults | The quick compiler alone | The mixture |
|---|---|---|---|
| 15 to 45 | 179 + 820 | 35 + 905 | 102 + 933 |
| 45 to 75 | 131 + 809 | 26 + 917 | 50 + 925 |
| 75 to 105 | 65 + 808 | 10 + 949 | 30 + 944 |
| 105 to 135 | 53 + 746 | 5 + 871 | 34 + 876 |

We had expected the mixture to have the best of both, and it had the worst. The defaults are ahead after a minute.

Compilers at the lowest priority were tried once on the whole cluster. Other tenants swamped the host in that run and in those beside it, so there is no verdict.
It was the only one of four such runs that had takeovers, so it was left off.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

A node's heap starts small and grows with its load, up to a limit. A machine's nodes share two thirds of its memory, with a limit of 256 to 1,792 MiB each. That limit grows by a quarter for each further copy that a node holds, up to 32,
or a half in search and append-log stores. The index of tombstones grows in direct
buffers, which may use the whole machine's memory. An `-Xmx` in `CENOTAPH_NODE_OPTS`, in `m` or `g`, replaces that size. `Jvm` in the launcher has the other settings, with their reasons.

On 16 cores or more, with a node for every two, `up` also starts a *warden*, which ends with the last node. It leaves Java's compilers and RocksDB's threads only the cores that writes do not want, and undoes that when they starve. It also puts engines, readers and upkeep behind the threads that a write waits for.
It needs root or `ulimit -e 20`, and logs to `warden.log`. If it is killed with SIGKILL, run `up` again.
