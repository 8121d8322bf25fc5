# A closed PostgreSQL database stayed closed while erasures of shared rows kept coming

## Found by

An independent tester who tried to break the fix of conn6-4, which caused it.

## How it showed

After the agent was away for 6 s, with three erasures a second of subjects with 5,000 shared rows, apps were refused for 53 s.
Before that fix it was 3.8 s.

## Cause

The agent cleared shared rows for up to 10 s before it opened, and then granted a 5 s lease that it had read beforehand. The next
update found the database still closed, and did the same.

## Fix

For 5 s after such a wait, an update grants its lease first, and no update waits while the database is closed.

## Test

`MirrorTest.erasuresThatKeepComingDoNotKeepItClosed`.

## Cost

Shared rows of erasures that came during the wait are cleared just after the opening, as in any open database.

## What failed

My first version spared only the next grant. It passed the test and not the tester's script: that grant's lease dated from the start of the wait,
and had run out too.
