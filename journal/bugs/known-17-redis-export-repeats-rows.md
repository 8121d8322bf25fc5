# A Redis export could repeat a row

## Found by

It was a limit in the manual.

## How it showed

I listed a subject among 120,000 keys, deleted the others, and went on from each cursor. Rows of the page before came again. That
was on a real server, through the connector alone.

## Cause

When the server shrinks its table, `SCAN` starts again at the beginning of the larger bucket that the cursor now falls in.

## Fix

The agent remembers up to 8,192 keys before each of its newest 256 cursors, and leaves them out (`ListedKeys`). It also knows the
cursor at which that memory begins, which is the present one after a takeover.

After each step that finds keys, it scans the one bucket just before that cursor. A new key that is there too may have been listed,
so the export fails and says to start again.

## Test

`ListingTest.noKeyIsListedTwiceWhenTheServerShrinksItsTable` and
`anAgentThatCannotRememberWhatWasListedFailsOnlyIfTheTableHasShrunk`, which repeats a row without the second scan.

## Cost

Up to 16 MiB in the agent. After a takeover, or past 8,192 keys of one subject, each step that finds keys makes one more small call.
An export can fail needlessly at a takeover, if the bucket before the cursor is empty and the next holds a key of the subject.

## What failed

The first fix was the memory alone, which a takeover loses. Carrying it in the cursor would take 4 KiB for one step. A test that
waited for a table small enough to outrun 8,192 keys passed on Redis 7.0 and waited in vain on Valkey 9.1.
