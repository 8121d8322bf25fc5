# A subscriber's first copy showed an erased subject's kept rows, and then held them uncounted

## Found by

An independent tester of the connectors.

## How it showed

Ann was erased, and the publisher kept her joined rows. A store that had confirmed her then subscribed. Its app read her rows for about 6 s, and it stayed confirmed.

## Cause

Tables are copied side by side, and a row whose parent has not come is let in as nobody's. Nothing withdrew the confirmation when the parent was then dropped as stale.

## Fix

A row with a key and no owner is hidden while its table, or one that it joins, is not yet in step with its subscription. That state is also a fault. Every
erasure is verified again after a copy, even one that began and ended between two of the agent's looks (`Subscriptions`).

## Test

`SubscriberTest.aRowWhoseParentIsYetToBeCopiedIsHiddenAndEveryErasureIsVerifiedAgain`.

## Cost

The subscriber confirms nothing during a first copy, and a live subject's rows show only once their parents have come. Reading an ownerless row costs one more
query of the catalogue. Not measured.

## What failed

Nothing.
