# A search dropped matches beyond 4 MiB

## Found by

An independent tester of the clients and engines.

## How it showed

Fifty rows of 200 KB matched, with a limit of 100. The answer had 21, and `"next": null`.

## Cause

The engine skipped hits once the page was full, and a search had no cursor.

## Fix

A full page gives the rank of the next match as its cursor. The Java client follows it, and keeps each row once.

## Test

`SearchEngineTest.matchesThatDoNotFitInAPageFollowItsCursor`.

## Cost

A `cursor` field in the request. Each page runs the query again.

## Still open

The cursor is a rank, so a change to an earlier match moves the rest past it. `SearchEngineTest.aMatchIsNotMissedWhenAnEarlierPagesRowChanges` is expected to fail.
No fix was built. Starting again whenever the ranking has changed might never end under steady writes, and holding a reader between pages would delay purges.
