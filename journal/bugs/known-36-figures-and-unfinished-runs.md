# Some figures were kinder than the runs, and two runs were never finished

## Found by

The testers who read the journal against the manual.

## How it showed

`copies.md` promised a hand-over from a slow disk within 2 s, and the README gave only the pauses after a lost machine, though 5.7 s
had been measured. With three copies, `restored-replica.json` had passed only on smaller values, and the soak had run for 7 of its
10 minutes.

## Cause

The headline figures were written before the last fault runs. The two workloads need more disk than the machine has.

## Fix

The README now gives the 5.7 s, and `copies.md` points to the measured range. The hand-over itself was [mended later](../leaving-a-slow-disk.md).

## Test

`TakeoverTest.aPrimaryWhoseDiskIsSlowIsReplacedWithinTwoSeconds`, in simulated time.

## Cost

None.

## What failed

We ran `restored-replica.json --copies 3` unchanged at `38a3b071`, on a quiet machine with 80 GB free. The disk was full about four
and a half minutes after the start, set-up included, a node stopped, and the history was not checked. So it has still not passed as
written. The whole soak was not tried again.

## The authority's leader

A takeover needs two commits of the authority, whose leader kept its place on a slow disk. It now [hands over](../quick-takeovers.md#a-leader-on-a-slow-disk), which `SlowLeaderTest` shows.
