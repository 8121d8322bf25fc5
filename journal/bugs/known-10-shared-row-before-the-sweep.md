# A shared PostgreSQL row showed its erased owner until the sweep (open for a table that is attached later)

This covers known-10 and conn6-4.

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

Still open: a table or an owner's column that is attached after an erasure has been cleared or swept. Its shared rows show the erased owner, as they did before the attach, until the erasure is verified again.
The agent would have to clear all past fences anew after each attach, and fail reads meanwhile. That was found by reading, and not tried.

## Test

`SharedRowGuardTest`, `UnsharingTest`, and the three tests of concealing in `MirrorTest`. The first has the four cases that were expected to fail, each of which read `ann>bo`.
`OpenBugsTest.aSharedRowOfATableThatIsAttachedLaterDoesNotShowItsErasedOwner` is expected to fail.

An independent tester then found two more open cases, both of a fence that was rightly noted as cleared. A hidden row gains a live owner before the sweep (brk12-1), and a kept row falls due (brk12-2).
`norDoesAHiddenRowThatGainsALiveOwnerBeforeTheSweep` and `itNoLongerShowsItsErasedOwnerOnceItFallsDue` are expected to fail. Guarding every unswept fence would close the first. It was not tried.
The same tester found that the guard failed an update of a kept row that had waited for another (brk12-4). That is fixed, as `aKeptRowTakesAnUpdateThatWaitedForAnother` checks.

## Cost

Where rows can be shared, an acknowledgement waits for a survey, the open writers, one query and one more commit, and for a sweep's two transactions if the subject has
such rows. An open writer of the subject holds it for about a second. `store pause` and `store limit` do not stop that work.

A row that cannot be cleared fails every query that meets it, whoever asks, for as long as the lock or fault lasts. That includes an update of it, and a scan whose condition the server
applies only after the policy. A table that nobody has listed can thus cost a co-owner their reads until it is attached. Each statement on such a table reads the agent's state once, and calls
a function for each row while any fence is uncleared. None of that was measured.

## What failed

Masking needs a view in place of each table, which upserts and foreign keys cannot use. It was not built.

This file used to argue that no fix was left, because a policy can only show a row, leave it out or fail. Failing is a cost and no wrong answer, so that was mistaken.
Failing from the fence's install on would have hit co-owners in every erasure, and was rejected on paper.
