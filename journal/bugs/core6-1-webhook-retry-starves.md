# Past 10,000 failing webhook messages, most were never retried

## Found by

An independent tester of the core, who was trying to break an earlier fix.

## How it showed

An endpoint answered 404 for 10,000 subjects, 503 once for a known one, and 404 for 5,000 more. That message had no retry in 90 s,
and 4,545 had had one attempt.

## Cause

Messages with a timer and those beyond the limit shared one cursor. Any timed retry moved it, so each round of the others began
again at their newest 256.

## Fix

Each kind has its own cursor. A new failure always gets a timer, and the eldest gives its up. The rest between rounds shrinks so
that a lap of the others takes at most the longest back-off.

## Test

`RetriesTest.aNewFailureIsSoonRetriedAndAllOthersWithinTenMinutes`.

## Cost

An endpoint that rejects a very large backlog gets all of it again every ten minutes, as the manual says.

## What failed

The earlier fix's test moved its clock 10 s a round, so no timed retry ever fell within a rest.
