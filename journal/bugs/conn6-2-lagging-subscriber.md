# A subscriber that lags during an erasure shows the subject's rows, or loses a live one's

## Found by

An independent tester of the connectors, who disabled a subscription for a few writes and an erasure.

## How it showed

1. Ann changed her address, and a kept row was written under the new one. The subscriber's app read that row after her erasure.
2. A guest's cart passed to Bob, and the guest was erased. The subscriber lacked Bob's cart and its items.
3. Bea's row waited in a table with no generation column while she was erased and reopened. The subscriber stored it as new.

## Cause

In the first two, the subscriber had swept the row that the waiting update was for. PostgreSQL skips such an update and fires no trigger, so the fence never
learns the new key or owner. In the third, the judge gave every applied row its subject's present generation.

## Fix

The sweep of a subject who has rows waits until each subscription has caught up with the fence (`CatchUp`). The sign is two keepalives, each seen as its worker's
last message, that are too close to be answers to pings, or between which the sender has not moved.

Meanwhile the judge applies a subscriber's update of a hidden row, if it leaves the owners as they are, anonymizes the row, or hands it to a live subject
(`Subscriptions.waitingUpdate`). A kept row stops changing at its owner's first sweep. A subscription that fails with `CE004` needs a sweep in order to go on, so it names the
subject in a sequence, and that sweep does not wait.

In the third case, a row is new only if the same subscription has brought a row that states the new generation. Otherwise it is
undated.

## Test

`LaggingSubscriberTest`, and `SubscriberTest.aRowWithNoGenerationIsNewOnlyAfterOneThatStatesIt`. Three tests of the first are expected to fail:

- `aRowWhoseInsertWaitsTooReachesTheLiveSubjectThatItIsHandedTo`. At that insert, a stream in which the row later passes to Bob looks like one in which it does not.
  Storing it would break the promise that a stale row is refused. The same goes for a key that such a row takes later.
- `aRowThatAWaitingUpdateHandsToAnErasedSubjectIsHidden`. Applying that update would let a stale write destroy a live subject's row, perhaps after the erasure is complete.
- `anUpdateThatWaitsBehindAWriteWhichNeedsTheSweepIsApplied`. Letting the first write through could show the erased subject's rows as the key's new holder's.

A second tester showed two more cases. Clearing a shared row noted the erasure early, so waiting updates of the subject's kept rows were dropped (brk11-8). Only a full sweep notes it now, as
`itDoesChangeThoughItsOwnerHasBeenTakenOutOfASharedRow` checks. And an update that finds its row by all columns misses one that has been cleared (brk11-7).

A subscribed table with `REPLICA IDENTITY FULL` and no primary key is now a fault if its rows can be shared, and that fault holds back the clearing (`aWaitingUpdateFindsASharedRowByAllItsColumns`). That test then still failed, and showed
a second cause: PostgreSQL 15 compares the columns that only the subscriber has too, so a generation column made such a table lose updates with no erasure at all. That is the same fault (`aColumnThatTheFenceAddsToSuchATableIsAFaultToo`).
The fault does not bring those updates back. Left open in 0.3.0: a subscriber cannot see that only the publisher's table has that identity, and `evenIfOnlyThePublishersTableSaysSo` is expected to fail. A fault for every table with no key would stop those that are only inserted into.

A subscription that had lagged got past only one reused key in about 25 s, since that subject's sweep was by then on its longest retry (brk11-9, by the second tester). The survey now names the fence that stalls the store, and
failed sweeps are tried again when that changes. `PostgresSubscriberTest` in `system-tests` failed before.

## Cost

Erasures are partial while a subscription lags or is disabled, and for up to 90 s with an idle publisher: two pings and a retry. So is one whose kept rows fall due, after a restart of the agent.
Each batch of a sweep makes one more query of the catalogue.

A subscriber cannot tell a waiting update from one that a plain publisher took after the erasure. So until the sweep, such an update of a hidden row is applied and not audited.

## What failed

Waiting alone was not enough. The judge dropped the update that handed the row on. A dropped update also left a unique value in place, so a later insert stopped
the subscription, for which the sweep was waiting.

Asking the publisher for its position would be exact, but only a superuser can read the subscription's connection string. By reading, keepalives can mislead if the sender spends over 30 s on one transaction and sends none of it,
or if its `wal_sender_timeout` is so short that it pings while it decodes. Also by reading, shared rows are cleared without waiting, so a waiting update
that finds one by the cleared columns, or fills them in for a new owner, is lost.

## Ended in 0.4.0

A subscriber drops nothing and sweeps no subscribed table. See [how it confirms](../postgres-subscribers.md). The sections above describe
the connector before [owners were stored on the row](../postgres-stamps.md), and some of their tests have been
[replaced](../postgres-tests.md).

Tests: `SubscriberTest.oneThatLagsOverAnErasureHidesTheSubjectAndEndsEqual` and `SubscriberTest.aTableWithNoPrimaryKeyLosesNoUpdate`.
