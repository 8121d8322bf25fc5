# What the PostgreSQL fence costs, and what did not help

The goal was to lose at most 10% of an unfenced table's throughput. On a fairly quiet machine, the first design lost 9% on
single inserts, 15% on batches of 100 and 23% on point reads (15.18, 3 rounds). Its sweep left other writers' p99 at 4.2 and
2.7 ms, from 4.6 and 4.3. The earlier figures of 27%, 19% and 38% had come from an overloaded machine.

## Where the time goes

The VM has no instruction counters, so this is from `perf` on the CPU clock. A batch spends its extra time in cache misses,
walking the fences' B-tree once for each row. A point read has no hot spot: the cost is spread over starting two more plan
nodes, their expressions, and locks on two sequences, a table and an index. Twelve clients showed no contention on the
sequences, which we had expected.

## Options

Microseconds for a transaction, with one client, no sync and 100,000 tombstones, on 15.18 at a load average of about 30.
Variants were interleaved at random in one pgbench run. Each figure is the mean of the middle half, and the median of 3 runs.

| Variant | Read | Read, not prepared | Insert 1 | Insert 100 |
|---|---|---|---|---|
| Unfenced | 36.9 | 61.4 | 34.6 | 762 |
| First design: B-tree, epoch worked out for each statement | 57.3 | 108.5 | 55.1 | 1,358 |
| **Hash index, epoch worked out for each plan** | 52.6 | 102.8 | 49.3 | 1,168 |
| A B-tree on `hashtext(subject)` instead | 53.4 | 104.9 | 51.3 | 1,210 |
| A Bloom filter in 256 rows instead (empty, so at its best) | 51.2 | 101.0 | 50.3 | 992 |
| No look-up, only the lease and snapshot check (unsafe) | 44.7 | 79.3 | 43.0 | 833 |
| A row trigger alone (reads unfenced) | 37.4 | 64.0 | 48.3 | 1,595 |
| A statement trigger alone (reads unfenced) | 37.2 | 62.6 | 50.2 | 1,160 |

- The chosen design takes a quarter to a third off the added time of a prepared statement. In the full bench that is lost in
  the noise between one quarter of an hour and the next: batches went from 15% to 13%, and reads from 23% to 24%.
- The Bloom filter wins on batches only. It must be resized as tombstones grow, rewrites 1 KB for each erasure, and sends
  every false positive and reopened subject to a slow function. It was not built.
- Reads could skip the look-up while no erasure is unswept. That gives up hiding rows that are put back behind the fence,
  and the row with no look-up shows that it would still lose 17%. The look-up alone, in another run, lost 17% too.
- Writing the lease check into the policy saved 3 µs on a prepared read (62.2 against 65.4) and cost 13 µs on one that is
  planned each time (133 against 121). Running it for each row with no subplan saved 3 µs more, and adds 1 µs to every row
  of a scan.
- The trigger that is skipped for ordinary roles costs 2 to 5 µs. Making it an `AFTER` trigger saved nothing, on updates
  either (111 against 111).
- An update is checked three times, for the old row, the new row, and whether the new row may be read. PostgreSQL adds the
  third to any `UPDATE` with a `WHERE`.

So SQL alone cannot bring a cached point read within 10%: either half of the check costs more than that. An extension in C,
with the fences and the lease in shared memory, is what is left to try.

## What the hash index changed

It cannot be unique, so fences are installed with `MERGE` under an exclusion constraint, and the agent analyzes the table
when it starts. It cannot serve `= ANY` without a bitmap scan, which the agent turns off, so the sweep's own look-up had to
be rewritten, or it would have read every fence.

## The larger cost is in the plan

Row-level security lets only leakproof conditions reach an index. A search on `lower(name)` went from an index scan to a
sequential scan for the app's role. No policy can avoid that, so the doctor names such indexes.

## The sweep

It is not paced, since the agent sees no writer's latency. One sweep in seven more than doubled the others' p99 (3.4 to
7.7 ms), while builds shared the disk; the median ratio was 1.06. We did not find that one's cause, and did not try pacing.
