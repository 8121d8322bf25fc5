# A copy that has caught up refuses every keyed write

This bug is open.

## Found by

An independent tester of roles, limits and the apps' clients.

## How it shows

A follower missed 600,000 keyed writes, all within the stated rate. It caught up, and took over within two minutes. With no load, one `put` then got 429 for its whole 30 s.

## Cause

`RecentKeys` dates a block by when this process added it. A replay makes old keys young, so `dropSurplus` drops a young block, and the table counts as full for two minutes.

## The rule that should end it

Age keys by the time of their log records, and save that time with the table.

## Test

`StoredWritesTest.aCopyThatHasCaughtUpTakesTheKeyThatItsPrimaryWould` is expected to fail. Its stamps carry no time yet, so a fix must replay them with their records' times.
