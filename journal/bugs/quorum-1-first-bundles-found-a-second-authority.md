# quorum-1: machines installed from their first bundles found a second authority

## Found by

The developer who fixed reports-2 suspected it, and another showed it on real processes. A part of this bug is open.

## How it showed

The three first members were replaced. Their machines and a store's were then installed afresh from their first bundles. The store accepted and served a subject whose erasure was complete.

## Cause

Those machines hold exactly what they held on the first day, and call only each other. An authority with empty disks served once any store node with no mark had called.

## Fix

`init` puts the date in the cluster's id, which is now a UUID of version 7. A deployed authority at which no store node has ever started serves by itself only within a day of that date (`Founding`). At any other time, or with an id from an earlier release, it waits for a recovery or for `cenotaph hold confirm`.

## Cost

A cluster whose stores first start more than a day after its first `init` needs that one command. So does one whose clocks are over a day wrong then. No format changes.

## What failed, and what is left

The bug remains during that first day, and no fix can keep the manual of the released versions true. Take two runs, both within a day of `init`:

| Run | What happens | What must follow |
|---|---|---|
| 1 | The bundles are copied, and `up` is run on the members' hosts and one store's. | They serve with no further step, as that manual says. |
| 2 | The cluster runs, and its members are replaced. The same hosts are installed afresh, and `up` is run. The present members cannot reach them. | They serve nothing. |

Those hosts have the same files and clocks in both runs, and get the same messages. So they act alike. A call from the present members would not arrive in run 2, and a shorter window only moves the boundary.
Only a step by an operator at every first start, or storage that outlives the hosts, tells the runs apart. The first would make every existing installation script wait for good. That is a cost and no proof, and it has not been built. The second is an archive, beside which an empty authority already serves nothing.

## Test

`FoundingTest`. Its `norDoBundlesThatAreInstalledAgainOnTheFirstDay` is expected to fail.
