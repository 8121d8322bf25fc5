# A standby that was promoted soon after an attach never opened

## Found by

The developer who fixed [pgops-13](pgops-13-agent-returns-to-the-deposed-primary.md), when that bug's script failed in its set-up.

## How it showed

On PostgreSQL 15.18 the agent logged `bad magic number in sequence "post_ticket"` every second, and the database stayed closed.

## Cause

The promoted server had zeros in place of the fence's unlogged sequences. It seems to copy their initial pages from disk while those are still only in
its buffers. Release 0.4.0 hid this by the checkpoints that it ran after an attach, which [another fix](open-6-before-the-attach.md) had just removed.

## Fix

The agent replaces each such sequence before it claims the database. Bringing the checkpoints back would not have helped an unlisted standby, or
an agent with no right to run them.

## Cost

About 30 short queries whenever an agent connects.

## Test

`GoingBackTest.aStandbyThatIsPromotedStraightAfterTheAttachOpens`.

## Later

That fix was replaced by logged sequences. See [wal-10](wal-10-promoted-server-waits.md).
