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

The third is fixed. Such a row is new only if the same subscription has brought a row that states the new generation. Otherwise it is
[undated](../../docs/postgres.md#undated-rows): hidden, not swept, and named in an alert.

The first two are open, and no code was written for them.

## Test

`SubscriberTest.aRowWithNoGenerationIsNewOnlyAfterOneThatStatesIt`. `aRowUnderAKeyThatAnErasedSubjectTookInAWaitingUpdateIsHidden` and
`aRowThatAWaitingUpdateHandsToALiveSubjectIsTheirs` are expected to fail.

## Cost

Where no published table has a generation column, each reopened subject's rows need `cenotaph.rows_are_new` on the subscriber.

## What failed

Making the sweep wait until the subscriber has caught up was worked out on paper only. It needs three things:

- A proof of having caught up. `pg_stat_subscription` does not give the publisher's position, so the publisher would have to send a mark through the stream.
- Storing stale rows, hidden, until then. If the row's insert is waiting too, it is dropped as stale, and the update is skipped all the same. At that insert, a
  stream in which the row later passes to Bob looks like one in which it does not. But the promise is that a stale row is refused.
- Erasures that stay partial while a subscription is disabled. Today they complete.
