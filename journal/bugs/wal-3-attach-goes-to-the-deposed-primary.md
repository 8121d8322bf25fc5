# An attach went to the deposed primary

## Found by

An independent tester of PostgreSQL failovers.

## How it showed

A new `keep` was attached to the old primary, and the agent deleted those rows on the real one.

## Cause

Only the agent chose among the URL's primaries. Commands took the driver's first.

## Fix

Every connection by the file's `url` goes to the primary with the highest timeline.

## Cost

A command waits for each listed server to answer or time out. What this missed is [keys-5](keys-5-attach-in-an-outage.md).

## Test

`FailoverTest.anAttachGoesToTheNewestPrimary`
