# Background threads on idle cores

## The problem

With three copies, `main.json` runs 40 JVMs on 32 cores. A write passes about ten threads in turn, and each may wake to find its core taken by a compiler, an engine or a flush.
[Earlier trials](three-copies-tail.md#thread-priorities-which-were-not-kept) halved the tail by putting those threads in Linux's `SCHED_IDLE` class, whose cores count as free when another thread wakes. `nice` did nothing then, and [a little later on](warm-floor.md).

It was left out because it is unsafe. A JVM pauses only once all its threads have had a core, and an idle thread gets three thousandths of a busy one. So one starved thread stops a node for over a second, which is a takeover.

## Options

| Option | Verdict |
|---|---|
| Only the threads that run no Java, with no guard | Not safe. A compiler holds up a pause while it is inside the JVM's own code, and a starved flush stalls writes. |
| A guard thread in each node | It is stopped by the very pause that it must end. |
| Guard by the machine's idle time | It gives up when background work fills the cores, which is when the class helps most. |
| **One process for the machine, which watches each thread** | Chosen. A thread that wants a core and gets none for 50 ms is raised for a second. If four starve in a second, all are raised until the cores are under 92% busy. |

Raising a thread takes root or a nice limit of 20, so without that nothing is lowered. Java 17 has no call for it, so the warden uses JNA. Nodes load no new native code.
It runs only for a local cluster on 16 cores or more, with at least one node for every two. A deployed node with its own cores has no such queue.

## Under overload

Nine nodes took 40,000 writes a second on 8 cores of a busy machine, and 24 spinning processes joined them for 4 s in every 10. One run each, in this order, with no violation:

| Background threads | Takeovers | Longest wait for threads to pause, ms | Longest stall of a write, s |
|---|--:|--:|--:|
| Idle, and each raised by itself when it starves | 0 | 15 | 1.9 |
| Idle, with no guard | 4 | 3,693 | 19.5 |
| Ordinary | 0 | 4 | 0.7 |
| Later: ordinary | 0 | 14 | 1.0 |
| Later: compilers and RocksDB alone, with both rules | 0 | 15 | 1.5 |

The machine's own load was 65 to 165 meanwhile, so only the large differences mean anything. The first guard ended the long pauses, but it lowered each thread again into the same overload. That led to the rule that raises them all. It took 0.02 of a core to watch 75 threads.

## Results

These are a shortened `main.json` at 200,000 writes/s, for 25 s in memory on a quiet 32-core machine. The threads were lowered with no guard. There is one run of each.

| Idle threads | p50, p99 in ms | The p99 of a second, among the last ten | Servers' CPU-s a million | Takeovers |
|---|---|---|--:|--:|
| None | 10.5, 46 | 20 to 37 | 93 | 0 |
| **Compilers and RocksDB's** | 10.0, 33 | 18 to 31 | 101 | 0 |
| Those, engines, readers and replicas' followers | 10.2, 241 | 17 to 25 | 110 | 1, in the first second |

Earlier trials gave 17.5, 15 and 11.5 ms for much the same three. The CPU time rises, perhaps because a thread's caches are colder when it is pushed aside more often.

The warden itself ran twice on that cluster, with the engines' threads lowered too, while the host took 3 to 6 cores. It had no takeover, and a p99 of 130 and 540 ms against 70 without it.
Those runs rank nothing, but they did not clear the engines. So only the compilers and RocksDB's threads are lowered. **The warden as it is has not been timed on a quiet machine.**
