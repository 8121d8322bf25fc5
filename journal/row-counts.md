# Counting removed rows, and saying that there were none

## The problem

A mistyped id got the same clean certificate as a real one. Saying "no store held a row" needs a count that can be
trusted, and the count could not be. A sweep of 600 rows, limited to 20 a second, showed 0 until it ended, because
reports only left with a confirmation or a failure. A clean restart lost whatever had not left. Reports were added up, so
a sweep that a restore repeated counted its rows twice.

## Keeping the count

| Option | Verdict |
|---|---|
| Send the increments more often | Not enough. A built-in engine redoes its sweep journal when it opens, and so finishes a half-done sweep with nobody counting. A chunk that was reported and not synced is counted twice. |
| Keep the count in each engine, with its progress | Not built. Every engine and connector would have to, and rows that are only in the write log never reach the engine. |
| Count and commit before every sweep | Not built. It adds a count and a Raft round trip to every erasure. |
| **When a subject outlasts its first chunk, count the rest and report the total; the largest total stands** | Chosen. It works on any engine, and small subjects pay nothing. |

The count has its own thread. On the lane's thread, a subject of 2M rows would hold up the newest erasures. Progress goes
out twice a second. The same 600 rows, paused and carried over a restart, showed 198 midway and 600 at the end.

That was not enough under load. At 450,000 writes/s the 14 stores all counted at once, and the worst store's p99 went from about 25 ms to
between 56 and 369 ([the runs](measurements/after-the-fixes.md#the-cause)). So only an idle node now makes the count. A busy one that crashes in
mid-sweep reports "at least", as it does for a small subject. A paced count was not tried, because `Verifier.count` cannot be interrupted.

## Knowing when a count may be short

Some losses cannot be prevented: a crash between a small sweep and its receipt, a call that fails after deleting, and
logged rows that a restart refuses to replay because the subject was erased meanwhile. So each receipt names the position
from which the node has lost nothing, and each of those events raises it. A count below it is shown as "at least", and
never supports `nothing_found`. The same goes for counts from 0.1.0, after a lapse, and after a recovery of the
authority.

The simpler rule, that any restart since the request spoils the count, would hide every typo made while a store is down
for maintenance. A clean stop therefore ends the sweeps, reports, and hands its position to the next incarnation. It
waits two seconds for the authority at most.

`erase --yes` does not count first, since a silent store would delay the erasure by five seconds. It waits up to a second
after the acknowledgement instead. The exit code stays 0: a request from someone with no data is not a failure.

## A purge that cannot happen

`purge` only recorded a request, and exited with 0 while PostgreSQL declined it for good. The authority cannot work the
answer out, because a shard with nothing to purge never reports a purge. Each node now answers the latest request: done,
at work, or why not. Waiting for the end by default was rejected, since a gentle purge takes 200 s for each GB.
