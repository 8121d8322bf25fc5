# Two new guards were silently absent at level 4

## Found by

An independent tester of the fixes to requests.

## How it showed

Before `cenotaph upgrade`, one lift still ended two operators' holds, and a command that was run again still erased a returned customer.

## Cause

Both fixes used rules of level 5, and did nothing below it.

## Fix

Below level 5, a hold that would be merged with another is refused. A list's position is now saved by a command that 0.4.0 has, so it works at either level.

## Cost

At level 4, a second like hold needs another reason.

## Test

`BeforeTheUpgradeTest`
