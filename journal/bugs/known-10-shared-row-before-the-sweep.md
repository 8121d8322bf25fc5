# A shared PostgreSQL row showed its erased owner until the sweep

This covers known-10, conn6-4, brk12-1 and brk12-2.

## Found by

The project's own manual. A tester of the connectors found the large batch and the returning agent. A second reader of this file found that its argument against a full fix claimed too much.

## How it showed

After Ann's erasure was acknowledged, Bo still read her id, and the columns to be anonymized, in a row that they shared. A paused or faulty store does
not sweep, so that could last. After the first fix, 9,456 of a batch of 10,000 still showed, and so did a row for 0.3 s when an agent returned.

## Cause

Row-level security shows or hides a whole row. The first fix waited for one pass of 512 subjects, and only after the lease was granted.

## Fix

After it installs a fence, the agent takes the subject out of the rows that have a live owner too, on a thread that no pause stops. The store reports the
fence when that is done, or after three fifths of the running lease and 3 s at most. A closed database does it before it opens, for up to 10 s.
It goes on during faults that no new table can mend. A transaction whose snapshot has the row as it was gets `40001`.

A pass now stops after 20 failures, and no longer shares the sweeps' `Drain`. Rules that let no row be shared are read once for each attach.

That left a locked row, one that waits for an open writer or takes long to clear, and a fault such as an unlisted table. The row cannot be changed yet, so `SharedRowGuard`
fails the reads that meet it with `40001`, and the agent's exports too. Before it reports a fence, the agent notes in the database which fences it has cleared. `READ COMMITTED` statements are spared a new
fence until then, or until the lease that ran at its install has ended, since nothing is acknowledged before one of the two. So an ordinary erasure fails none of them.
The agent also looks five times in 200 ms at a row that it finds locked. A kept row still shows, as its rule says.

A fence that had been cleared once was then trusted for good. Its subject still showed in a table, column or partition that was attached later, in a hidden row that gained a live owner
before the sweep (brk12-1), and in a kept row that fell due (brk12-2). An independent tester found the last two.

Now every fence is guarded from the first unswept one on, by the progress that the agent saves. All are guarded after a repair, while a partition's rows wait to be noted, and while a reminder is 5 s overdue.
The agent also looks again at unswept and overdue fences about once a second, and at all of them after a repair, so a paused store clears these rows too.

## Test

`SharedRowGuardTest`, `UnsharingTest`, and the three tests of concealing in `MirrorTest`. The first has the four cases that were expected to fail, each of which read `ann>bo`.
It also has the three later cases, whose tests were marked as expected to fail until the guard was widened.
On real processes with sweeps paused, a row that gained an owner failed reads for 0.8 s, and a newly attached one for 0.4 s. A row that fell due was cleared after 2.9 s, or 0.9 s in a running store, and failed no read.

The tester of brk12-1 also found that the guard failed an update of a kept row that had waited for another (brk12-4). That is fixed, as `aKeptRowTakesAnUpdateThatWaitedForAnother` checks.

## Cost

Where rows can be shared, an acknowledgement waits for a survey, the open writers, one query and one more commit, and for a sweep's two transactions if the subject has
such rows. An open writer of the subject holds it for about a second. `store pause` and `store limit` do not stop that work.

A row that cannot be cleared fails every query that meets it, whoever asks, for as long as the lock or fault lasts. That includes an update of it, and a scan whose condition the server
applies only after the policy. A table that nobody has listed can thus cost a co-owner their reads until it is attached. Each statement on such a table reads the agent's state once, and calls
a function for each row while any fence is guarded. None of that was measured.

A kept row shows for up to 5 s after it falls due. One that is shared only through a join's key needs a sweep to find it again, so it fails reads while the store is paused.
While an earlier owner's fence is guarded, the next erasure of a row's owner can fail reads of it before the acknowledgement.

## What failed

Masking needs a view in place of each table, which upserts and foreign keys cannot use. It was not built.

This file used to argue that no fix was left, because a policy can only show a row, leave it out or fail. Failing is a cost and no wrong answer, so that was mistaken.
Failing from the fence's install on would have hit co-owners in every erasure, and was rejected on paper.
Failing from the instant at which a kept row falls due would have done the same at the end of every retention.

The wider guard first took any row under an unswept holder's key for an old one once a reopening had moved the fence. It now goes by the recorded key where there is one.
