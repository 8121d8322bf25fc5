# A search dropped matches beyond 4 MiB

## Found by

An independent tester of the clients and engines.

## How it showed

Fifty rows of 200 KB matched, with a limit of 100. The answer had 21, and `"next": null`.

## Cause

The engine skipped hits once the page was full, and a search had no cursor.

## Fix

A full page has a cursor, which the Java client follows. `SearchCursor` holds a hash of each row's subject and key, and later pages rank only the rows that it lacks.
So no write moves a match past the cursor, and no rewritten row comes twice.

## Test

`SearchEngineTest`: `matchesThatDoNotFitInAPageFollowItsCursor`, `aMatchIsNotMissedWhenAnEarlierPagesRowChanges`, and
`aMatchThatIsRewrittenBetweenPagesIsGivenOnceAndDisplacesNone`, which fails under the mutant `search-repeats-a-rewritten-row`.

## Cost

A `cursor` field in the request. Each page runs the query again. [brk15-1](brk15-1-rewritten-match-dropped.md) has the cursor's size.

## What failed

The first cursor was a rank, so a change to an earlier match moved the rest past it. On a real node, with 1,000 matches and 20 rows rewritten after each page,
it gave 960 rows, of which 871 differed. A cursor of offsets gave all 1,000, once each, but caused brk15-1. Two other designs were not built: starting again whenever the ranking has changed might never end
under steady writes, and holding a reader between pages would delay purges.
