# What ownership by joins costs in PostgreSQL

The design is in [postgres-ownership.md](postgres-ownership.md). All figures are from PostgreSQL 15.18, on a 32-core machine at
load averages of 20 to 110. Only figures in one row can be compared.

## Keeping a subject column as cheap as it was

The first release's SQL was installed under other names in the same database, and pgbench interleaved the tables at random, with
one client and no sync. Each figure is the mean of the middle half, in microseconds.

| First attempt | Unfenced | First release | New | One join | Two joins |
|---|---|---|---|---|---|
| Select | 52 | 73 | 74 | 91 | 107 |
| Select, not prepared | 84 | 147 | 154 | 268 | 335 |
| Insert | 66 | 95 | 102 | 127 | 142 |
| Insert 100 | 991 | 1,509 | 1,503 | 4,338 | 5,633 |
| Update | 70 | 113 | 123 | 174 | 199 |

We had guessed that one more condition in a trigger's `WHEN` was free. PostgreSQL parses and prepares it for every statement.

| Change | Effect, against the first release in the same run |
|---|---|
| Separate insert and update triggers; an update that leaves its subject alone is judged only when its row is read | Insert 74.3 against 74.7, update 144.5 against 147.6 |
| One `SECURITY DEFINER` function for the snapshot check, in place of a cheap one and a privileged one | A further 0.7 on an insert, and 2 on an update |
| The fences' table with an empty policy, in place of a view of it | 131.5 against 133.3 for an unprepared select; with the view, 141.9 |

After these, prepared statements were within 1% of the first release, and batches 2% faster. Unprepared selects were still 3%
slower, so the policy now compares one stored column; that change was not measured alone. Updates by roles that bypass row-level
security stayed 5% slower, because they prepare the longer `WHEN` and run the trigger too. The bench with many clients, whose
figures are in the manual, gave medians of 0.98 to 1.08 times the first release's CPU, with single rounds from 0.87 to 1.26.

## Long joins

A policy's joins count towards the cost of every plan. With several links two or three joins deep, an update of a ten-row table
with no indexes took about a second, which we put down to `jit_above_cost`. More than two joins now go into a function.

## A subject with many keys

One subject with 100,000 accounts and 200,000 entries was not erased in 200 s. There were two causes.

- The padding rows told the planner that a subject has one recorded key, so it looked keys up by subject and filtered by hash.
  That index is now on an expression, which only the query that wants it can use.
- Each batch judged all the keys again from the first. The sweep now keeps its place in the order of their hashes.

The same subject now takes 4 s for its keys and first batch, 0.3 s for each of 18 more batches, and 3 s to verify.

## Locking before deleting

Locking and then deleting 16,384 rows took 45 to 56 ms, against 23 to 26 ms for deleting them. A subject of 2M rows took 22 and
25 s. Rows that nothing can share or refer to are now deleted unlocked after a subject's first batch.

That brought it to 18 s in one run, and a subject two joins away took 47 s. The first release took 9 and 10 s some minutes earlier,
under a higher load.

## Where the rest of a large sweep's time went

We guessed at the catalogue reads, which were the smaller part. These runs erased 2M rows by a subject column with
`pg_stat_statements` on and no other writers, at load averages of 30 to 115. The first release had one table, and the others had
the bench's five. Wall times include about 3 s for the command to start and the fence to arrive.

| | Runs | Wall, s | Sweeping backend's CPU, s | `DELETE`, s, first run |
|---|---|---|---|---|
| First release | 5 | 8.3 to 11.4 | 4.5 to 5.3 | 4.0 |
| Before | 3 | 18.8 to 22.1 | 10.3 to 11.6 | 5.8 |
| No probe after a full batch, no query for a finished step, one read of the rules | 3 | 15.6 to 20.2 | 8.4 to 8.5 | 6.1 |
| The planner may scan the table, too | 2 | 17.2 to 17.6 | 7.1 | 4.8 |

An index scan starts at the subject's first entry, and passes those of all the rows already deleted, so its cost is quadratic.
Each batch paid that twice: in the probe for any row (1.7 s in all), and in the `DELETE`. `auto_explain` showed that the first
release used a sequential scan here, and its buffer counts fit a synchronized scan that resumes where the last one ended. We had
turned those scans off. The planner picks one only where few subjects fill a table, as in the bench.

The sweep is still slower than the first release's. The statement log shows 1.3 s for the count of rows left, which the sweep waits
for; 1.4 s of parsing and planning, against 0.2 s; 0.8 s for the survey before each batch; and 0.75 s for the last check, against
0.1 s. About 3 s between statements is unexplained. Through two joins, 1M rows took 2.8 s to lock and 3.4 s to delete, since each
row's owners are looked up again. That case was not measured after these changes.

## The unexplained seconds

The statement log showed each of the sweeper's statements being prepared again in every batch. The JDBC driver throws its prepared statements
away when it sees `SET search_path`, and a batch ran that twice. `set_config` has the same effect on the server and none on the driver. The
survey before each batch also took three transactions and read the catalogue's version twice, and now does each once.

These runs erased 2M rows by a subject column, with no other writers. Wall times include about 2 s for the command to start.

| | Runs | Load average | Wall, s | `DELETE`, s, last run |
|---|---|---|---|---|
| First release | 8 | 38 to 79 | 11.3 to 12.9 | 7.1 to 7.5 |
| Before, with a third read of the version | 2 | 38 to 45 | 14.7 to 15.7 | 6.5 |
| After, with the statement log on | 3 | 26 to 33 | 14.9 to 16.0 | 7.5 |
| After | 3 | 37 to 44 | 13.3 to 15.4 | 7.4 |

Reading the version fell from 620 to 257 ms, but the gain in wall time is within the noise. The `DELETE` costs what it did in the first
release. Of the 2 to 3 s that remain, 1.0 to 1.6 s are the counts, chiefly that of the rows left, which keeps the certificate's total exact
through a crash. The rest is the checks around each of the 122 batches. Larger batches would spread those, but every other erasure waits
for a batch, so we did not try them.
