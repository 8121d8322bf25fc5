# A flood of erasures became a retry storm, and one bad batch blocked an audit spool

## Found by

This journal's earlier fault runs, and a reader of it.

## How it showed

In `ProposerTest`, a leader that applies 250 to 3,000 subjects a second did not get through a flood of 60 calls. A spooled batch
that the authority rejects kept every later event from being shipped. Neither was shown again on real processes.

Two other parts of known-22 did not show. 12,000 hold calls from 400 callers all got 201. In two runs with one of five nodes wiped
and slowed and the leader killed, no write waited 0.1 s. Nor did a storm outrun a snapshot, which [`Retention`](../slow-transfers.md) is there to prevent: under
about 55,000 refusals a second, with 2 to 4 million on record and snapshots of 66 and 91 MB, two nodes were emptied in turn and were ready in 12 and 13 s.
Not tried: a log of gigabytes, a slow link in a storm, and two nodes wiped at once.

## Cause

A command that timed out gave its room back while the leader still had it, so retries queued behind their originals. The spool
retried every failure, whatever its cause.

## Fix

Erasures keep their room until they are out of the leader's way, and the room halves while they take over 2 s. A batch that is
rejected as invalid is halved down to single events. Those are kept in a file beside the spool, and a `spool_damaged` event says
why.

## Test

`ProposerTest.aLeaderOfAnySpeedAnswersAFloodAndIsIdleSoonAfter` and `SpoolShipperTest`.

## Cost

A slow authority takes erasures in smaller steps. Not measured.

## What failed

Two changes were written and left out, because their tests did not pass in time. One checked the registry before taking a peer's
refusals. The other ended a halting process that cannot start its stand-by shell; that is [fixed another way](halt-with-no-file-left.md).
