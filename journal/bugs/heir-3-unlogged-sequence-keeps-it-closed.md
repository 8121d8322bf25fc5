# An app's unlogged sequence kept a promoted database closed

## Found by

A developer, who tried a lead.

## How it showed

On version 15, the agent failed at every start with `bad magic number in sequence`.

## Cause

A promotion can leave such a sequence unreadable, and the agent read all sequences in one query.

## Fix

The agent passes over an unlogged sequence that it cannot read, since that gives out no key.

## Cost

None.

## Test

`FailoverTest.anUnloggedSequenceThatAPromotionLeavesUnreadableKeepsNoDatabaseClosed` failed without the fix.
