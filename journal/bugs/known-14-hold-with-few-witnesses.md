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

## Test

`HoldConfirmationTest`.

## Cost

While half or more of the store nodes are down, which with two means either, holds and cancellations get 503 after 3 to 5 s. A caller who asks again under a new key places a second hold.

## What failed

Nothing. The majority is of the nodes at the time of the hold, and the half is of those that the old disks know. They may not overlap if more nodes joined in between.
