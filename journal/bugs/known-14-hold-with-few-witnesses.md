# A hold that few stores had witnessed could be lost unnoticed

## Found by

This journal, which then called a fix impossible. A reader of it held that it is a trade-off, and was right.

## How it showed

By reading, and then in a test of the HTTP API: a hold got 201 while one of two store nodes lacked its mark. That node alone clears a restart on older disks.

## Cause

A hold waited only for the nodes that were up, while a restart is cleared by any half. The old argument took refusing the hold for the only other choice.

## Fix

The hold takes effect at once, but is confirmed only when a majority of the store nodes have its mark. Otherwise the answer is 503, and says that it is in force. So the
subject is protected no later than before, and nobody is told that it will last. Cancellations are treated alike.

That majority was of the nodes at the time of the hold, while a restart is cleared by half of those that the old disks know. If many nodes had joined in between, the two
need not overlap. The state now lists its electors, and the leader adds newcomers only when a majority of the electors hold a mark from after the join, which exposes any older disk.
A confirmation needs a majority of the electors as well as of all nodes, and a restart needs half of each.

## Test

`HoldConfirmationTest`, and `ElectorateTest`, of which two cases failed before the second fix.

## Cost

While half or more of the store nodes are down, which with two means either, holds and cancellations get 503 after 3 to 5 s. A caller who asks again under a new key places a second hold.
If half of the earlier nodes have been down since before a join, the same holds until they return or are retired. Each join costs one more command.

## What failed

Requiring a majority of every set of nodes that there has ever been was rejected on paper: the first node to start would be needed for ever.
