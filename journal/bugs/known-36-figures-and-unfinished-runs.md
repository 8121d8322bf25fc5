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

The README now gives the 5.7 s, and `copies.md` points to the measured range. The hand-over is no faster.

## Test

`TakeoverTest.aPrimaryWhoseDiskIsSlowIsReplacedWithinTwoSeconds` is expected to fail, in simulated time.

## Cost

None.

## What failed

We ran `restored-replica.json --copies 3` unchanged at `38a3b071`, on a quiet machine with 80 GB free. The disk was full about four
and a half minutes after the start, set-up included, a node stopped, and the history was not checked. So it has still not passed as
written. The whole soak was not tried again.

## Still open

The slow hand-over. No fix was tried. It has no marked test, because the miss is a time on real disks, and such a test would pass or fail by chance.

The marked test was tried on eight seeds, with syncs of 50 to 900 ms. Two handed over within 2 s, three took 2.4 to 3.6 s, and three did not hand over during 10 s of writes. We did not find out whether
that last is the product's doing or the simulated disk's, which sometimes holds a frame back from the followers too. The test keeps the first seed.
