# A Redis export could repeat a row

## Found by

It was a limit in the manual.

## How it showed

I listed a subject among 120,000 keys, deleted the others, and went on from each cursor. Rows of the page before came again. That was on a real server, through the connector alone.

## Cause

When the server shrinks its table, `SCAN` starts again at the beginning of the larger bucket that the cursor now falls in.

## Fix

The agent remembers the last 8,192 keys before each of its newest 256 cursors, and leaves them out (`ListedKeys`).

## Test

`ListingTest.noKeyIsListedTwiceWhenTheServerShrinksItsTable`. `norWhenThousandsOfTheSubjectsOwnKeysGoBetweenTwoPages` is expected to fail. Its first form drove a real server, and showed the repeat on Redis 7.0, but waited in vain for a table as small on Valkey 9.1.

## Cost

Up to 16 MiB in the agent. A repeat is still possible if the table shrinks just as an agent takes over, or if thousands of the subject's own keys
vanish between two pages. The manual says so.
