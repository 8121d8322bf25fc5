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

## From `41f308ab` to `cd755fb2`

The same command ran on the two commits in turn, old first, three times each, with no run left out and none to warm up. The 32-core AMD EPYC VM ran nothing else,
but its host was busy: the last row is how long the VM's cores, all together, waited for the host's during each whole run of 114 to 157 s.

| Figure, in the order of the runs | `41f308ab` | `cd755fb2` |
|---|---|---|
| Server CPU-s a million | 124.8; 118.8; 140.1 | 119.6; 150.9; 123.7 |
| Bench CPU-s a million | 26.6; 15.2; 26.1 | 27.3; 21.0; 28.7 |
| Writes a second | 148,773; 174,638; 140,967 | 149,883; 142,424; 149,904 |
| Write p50, ms | 38.2; 4,227; 44.5 | 24.5; 2,724; 12.5 |
| Write p99, ms | 372; 6,910; 2,382 | 147; 5,640; 64 |
| Complete p99, ms | 2,044; 2,411; 1,912 | 989; 1,637; 122 |
| Disk bytes a write | 5,787; 4,175; 6,986 | 7,030; 5,545; 8,917 |
| Takeovers | 0; 1; 0 | 0; 0; 0 |
| Wait for the host, CPU-s | 393; 354; 289 | 142; 244; 13 |

No run had a violation, a failed write or an unfinished erasure. The servers' median went from 124.8 to 123.7, inside the old code's range. Each commit's
runs differ by 18% or more, so a smaller cost would not show.

The new code's lower latencies show no gain, because each of its runs waited less for the host than any of the old code's. In three runs, two old and one new,
the bench itself sent 2 to 7 s late at p99. The old code's second run had a takeover with no fault injected, whose cause we did not look for.

Two medians lie just above the old range: the bench's CPU, 27.3 against 26.1, and disk bytes a write, 7,030 against 5,787. Both were lowest in each commit's slowest
run, and these runs cannot tell the code's share from the host's.

PostgreSQL is not in these figures.

## Losing a machine

    bin/cenotaph bench --workload workloads/machine-loss.json

This ran on `03f48816` and `ad0fa7c3` in turn, old first, three times each, with no run left out and none to warm up. The 32-core AMD EPYC VM ran nothing else,
but its host was busy during the first three runs. Each whole run took 214 to 252 s.

| Figure, in the order of the runs | `03f48816` | `ad0fa7c3` |
|---|---|---|
| Longest wait after a primary is killed, ms | 3,686; 1,573; 443 | 1,265; 625; 768 |
| After a primary is paused | 1,956; 1,244; 1,044 | 1,784; 1,232; 1,359 |
| After a primary is cut off | 1,861; 1,217; 921 | 1,706; 995; 1,337 |
| After a follower is paused | 1,314; 1,835; 1,542 | 1,989; 1,518; 1,871 |
| After the leader's machine is destroyed | 1,347; 1,835; 1,517 | 1,956; 1,504; 1,853 |
| Longest wait at any time, ms | 5,533; 1,835; 1,542 | 1,989; 1,518; 1,871 |
| Write p50, ms | 182; 51; 26 | 124; 33; 48 |
| Write p99, ms | 1,644; 356; 216 | 516; 229; 313 |
| Complete p99, ms | 17,906; 11,410; 10,362 | 13,772; 10,616; 12,076 |
| From the destroyed machine's return until no older erasure is pending, s | 40; 39; 33 | 55; 33; 38 |
| Server CPU-s a million | 102.9; 103.5; 104.2 | 101.6; 103.2; 105.2 |
| Bench CPU-s a million | 17.8; 22.6; 25.0 | 21.8; 26.5; 25.3 |
| Takeovers | 6; 7; 6 | 5; 7; 8 |
| Wait for the host, CPU-s | 709; 118; 3 | 351; 1; 3 |

No run had a violation, a failed write or an unfinished erasure. The servers' median CPU went from 103.5 to 103.2. The paused follower's window includes the
destroyed machine's first second, so those two rows overlap. Both runs of the new code on a quiet host had longer waits after a kill, a pause and a cut than the old code's one
such run. Three runs cannot tell that from noise.

## PostgreSQL: no figures for the new code

    ROUNDS=1 RUN_S=1 examples/postgres/bench throughput

This ran on `03f48816` and `684abbc5` in turn, three times each, on PostgreSQL 15.18 and the same kind of VM. We gave each run 180 s. The old code took 121 to 130 s.
**All three runs of `684abbc5` were stopped at the limit**, and their output was lost, so they do not show whether it was slow or stuck.

These are the old code's microseconds of server CPU for each transaction. One round of 1 s is noisy.

| Transaction at `03f48816` | Unfenced | Subject column | One join | Two joins |
|---|---|---|---|---|
| Insert 1 row | 221; 208; 202 | 315; 271; 277 | 388; 354; 336 | 416; 364; 363 |
| Insert 100 rows | 1,508; 1,350; 1,414 | 2,204; 1,930; 1,978 | 8,480; 7,838; 8,202 | 9,204; 8,222; 9,164 |
| Update 1 row | 479; 380; 258 | 395; 349; 413 | 555; 523; 588 | 608; 574; 642 |
| Select 1 row | 202; 79; 80 | 260; 118; 120 | 285; 134; 138 | 282; 146; 151 |
| The same, not prepared | 151; 234; 156 | 233; 223; 249 | 308; 299; 332 | 362; 320; 381 |

## The recorded history

An independent tester's load and checker, which record every call while nodes are killed, paused, cut off and given old or empty disks, were run again at
`b29d473f` by a developer. Its 103 rules made 1,905,125 judgements on 242,141 calls and 56 faults, and none was broken.

## PostgreSQL: one busy run of the new code

The same command took 222 s at `cdc627d6`, a build included, on a machine with other work. Inserts of 100 rows took 1,795 µs unfenced, 7,564 with a subject column, 10,984 with one join and 14,602 with two.
With a subject column they ran at a third of the unfenced rate. One-row inserts took 403, 1,017, 860 and 1,083 µs, which shows the noise. The run also showed
[a bug](../bugs/listed-writers-stall-the-survey.md), whose statement was running during the later cases, so those are left out.
