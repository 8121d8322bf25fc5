# PostgreSQL: how low the fence's cost can go in SQL

## The problem

The goals, in server CPU against an unfenced table, were 1.7 times for one inserted row, 3 times for 100, 1.6 times for a point read and
2 times for a large count. [Stamps](postgres-stamps.md) missed them. Before tuning any more, we took the fence apart to find its floor.
**The goals are still missed.** One change was kept.

## Method

All figures are from PostgreSQL 15 on a 32-core VM that was busy, at load averages of 20 to 70. Each table had 600,000 rows of 100,000
subjects with integer ids, and 100,000 other subjects were erased. The lease was set by hand. Commits were not synced, and parallel plans
were off.

One client kept a connection to each variant, and gave them turns of 25 ms in a random order. It read each backend's CPU time from
`/proc/PID/schedstat`. A figure is the median of 40 turns, or of 3 for a count. Runs of pgbench for 1 s each were tried first, and were
useless: the same unfenced read that was planned each time took 64 µs in one sitting and 32 µs in the next. Compare within a table only.

## Reads

| Policy | Count, ms | Read 1, prepared, µs | Read 1, planned each time, µs | Read 100, µs |
|---|---|---|---|---|
| Unfenced | 38 | 21 | 34 | 63 |
| Only the check of the lease and the snapshot (unsafe) | 95 | 35 | 78 | 134 |
| Subject column, with a scalar look-up (**kept**) | 679 | 46 | 123 | 382 |
| Subject column, with `NOT EXISTS` | 438 | 47 | 138 | 422 |
| Joined, with a scalar look-up, as before | 1,153 | 52 | 141 | 475 |
| Joined, parsing only first-generation stamps | 852 | 47 | 122 | 369 |
| The same, with `NOT EXISTS` | 665 | 47 | 131 | 452 |

A policy that looks up no row at all already costs 1.65 times for a read and 2.5 times for a count. So no cheaper look-up can meet
those two goals.

For a large scan, the server answers `NOT EXISTS` from a hash of the fences that it builds once, if they fit in `work_mem`. It plans
that subquery twice, which costs a short query about 10%. Django and Rails send far more short queries than scans, so tables with a
subject column stay as they were. For joined tables, the cheaper parsing pays for most of that.

The policy that was kept for joined tables has one more arm than the last row, so that a reopened subject's rows need no second
connection under an older snapshot. Against the earlier policy, it took the count from 928 to 512 ms and a prepared read from 79 to
74 µs. A read that is planned each time rose from 147 to 156 µs.

The policy's estimated cost also sets off the server's JIT, which was 200 ms of that count. With `jit = off`, the last row's count took
311 ms.

We meant to drop the probe of the fence's padding, and test `pg_has_role` in its place. That is unsafe. A view reads the fences with its
owner's rights, and `pg_has_role` asks about the caller.

A search by `lower(email)` is another matter, since it loses its index. Marking `lower` or `upper` as leakproof brings the index back, and
`doctor` prints that statement. `NoHarmTest` checks the plan. In one run on 200,000 rows, the search took 0.04 ms unfenced,
292 ms fenced, and 0.2 ms after that statement. So it then costs what any point read does, which is still over twice the unfenced time.

## Writes

Each step keeps the ones above it. A cell has the multiple of an unfenced insert, as **the present fence / this step**.

| Step | Insert 1, subject | Insert 1, joined | Insert 100, subject | Insert 100, joined |
|---|---|---|---|---|
| Fewer expressions in `plain` and `begin_write` | 2.26 / 2.28 | 2.94 / 2.87 | 4.14 / 4.11 | 7.10 / 6.92 |
| No `SET search_path` on the judge (unsafe as it stands) | 2.54 / 2.41 | 3.45 / 3.13 | 4.10 / 3.57 | 6.62 / 6.21 |
| No statement trigger, so no audit of some closed writes | 2.69 / 2.19 | 3.58 / 2.89 | 4.02 / 3.88 | 7.23 / 6.53 |
| Stamping only, with nothing judged | 2.17 / 1.48 | 2.92 / 1.98 | 3.70 / 1.29 | 6.68 / 4.35 |

We had guessed that tidier PL/pgSQL would give a tenth. It gave nothing, and was not kept. A joined table misses both goals even when
nothing is judged, because it must lock its parent and keep one more index.

What is left to try is a cheaper way to announce a batch's subjects past the 32nd, each of which is now a row in a table. Beyond that, it
needs an extension in C, which hosted servers do not allow.

## Two other costs

A sweep of a shared stamp builds a GIN bitmap for each batch, so its time grows faster than its rows. With 500,000 rows in batches of 16,384,
the early batches took about 350 ms to delete and the late ones 260 ms. So the growing part is about a sixth of that sweep. It was left.

Putting a rule in force on 400 partitions held the table for 1.4 s, nearly all of it in each partition's own `CREATE POLICY` and
`ALTER TABLE` statements. Only a transaction for each partition can shorten that, and the agent's repair would have to leave such
partitions alone meanwhile. That was not built.
