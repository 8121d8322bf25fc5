# What the fixes after 0.2.0 cost on the write path

The two commits ran in turn, three times each, on one 32-core machine that ran nothing else. The figures are in the order of the runs.

    bin/cenotaph bench --workload workloads/main.json --copies 3 --duration-s 30 --writes-per-s 150000

| Commit | Server CPU-s a million | Bench CPU-s a million | Write p50, ms | Write p99, ms | Complete p99, ms |
|---|---|---|---|---|---|
| `03f48816` | 132.4; 118.5; 123.1 | 22.9; 23.4; 24.6 | 27.8; 19.5; 14.0 | 235; 147; 145 | 1,774; 1,855; 998 |
| `dd1b493a` | 130.2; 131.2; 124.5 | 29.6; 30.5; 29.0 | 14.4; 13.0; 24.1 | 71; 60; 153 | 149; 182; 1,425 |

No run had a violation, a failed write or a takeover. The servers' median rose by 6%, which is inside the old code's range, and the
latencies vary too much between runs to show a change either way.

The bench's own CPU rose by a quarter, outside that range. It holds the Java client and the workers. We did not find which change
costs that; a job's writes now pass through ordered lines, and complete on the common pool.

With one copy, the servers' CPU is in [the runs of an authority's restart](../bugs/known-21-authority-restart-fails-writes.md).
Fixes that came after `dd1b493a` are not in these figures.

## The recorded history

An independent tester's load and checker, which record every call while nodes are killed, paused, cut off and given old or empty disks, were run again at
`b29d473f` by a developer. Its 103 rules made 1,905,125 judgements on 242,141 calls and 56 faults, and none was broken.
