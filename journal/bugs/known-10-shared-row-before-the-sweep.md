# A shared PostgreSQL row showed its erased owner until the sweep (open in part)

This covers known-10 and conn6-4.

## Found by

The project's own manual. A tester of the connectors found the large batch and the returning agent.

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

Still open: a locked row, one that takes longer to clear, and a fault such as an unlisted table, to which the link may be all that leads.
In each the row cannot be changed yet, and a policy can only show it, leave it out or fail. Leaving it out gives its live owner a wrong answer. Failing fails every scan
that meets the row, for anyone and for as long as the lock or fault lasts. Holding the acknowledgement holds all later ones, and closes the database when its lease ends.

## Test

`UnsharingTest`, and the two tests of concealing in `MirrorTest`. Four tests in `OpenBugsTest` are expected to fail.

## Cost

Where rows can be shared, an acknowledgement waits for a survey, the open writers and one query, and for a sweep's two transactions if the subject has
such rows. An open writer of the subject holds it for about a second. `store pause` and `store limit` do not stop that work. A long `REPEATABLE READ` report over shared rows may have to be retried.

## What failed

Masking needs a view in place of each table, which upserts and foreign keys cannot use. It was not built.
