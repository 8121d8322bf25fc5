# After a first copy, a subscriber showed erased rows and deleted live ones

This also covers pg8-5 and pg8-7.

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

- pg8-4. A store subscribed after erasures that had kept joined rows with no foreign key. Its app read them as nobody's, or as those of the key's next holder, in whose export one appeared.
- pg8-5. Ann had changed her address, and a key had cut her ticket loose, before the copy. The subscriber confirmed her later erasure and showed both rows. A row that she shared with Bob went with his erasure.
- pg8-7. An order of an erased buyer and a live seller was dropped, because the seller's row was copied later.

## Cause

A copy brings rows, but not the record of who had their keys before. And the judge took a join that led nowhere yet for one with no live owner.

## Fix

`FirstCopies`. A copied table is in doubt from the start of its copy until the agent has searched it. If it has a key that leads to no owner, such rows stay hidden and the table is a fault,
which stops sweeps, confirmations and exports. If it keeps rows with no foreign key and anyone has been erased, all its rows stay hidden until it is accepted.

A copy that meets an erased owner's row, whose join may yet lead to a live one, fails. The server begins it again, and it passes once the joined tables have come.

A copy whose subscription was dropped before any agent had looked left no trace in the catalogue, so its rows were in no doubt (brk11-6, found by a second tester). A statement trigger now notes the doubt in the copy's own transaction.
`anErasedOnesKeptRowStaysHiddenIfTheSubscriptionGoesBeforeAnAgentLooks` failed before.

## Test

In `SubscriberTest`: `aCopiedRowWhoseOwnerOnlyThePublisherKnowsIsHiddenUntilItIsDeleted`, `keptRowsThatAreCopiedAfterAnErasureAreHiddenUntilTheTableIsAccepted` and
`aCopiedRowOfAnErasedOwnerStaysForALiveOneWhoIsCopiedLater`.

`suchARowShowsIfItsOwnerIsLive` is expected to fail: the subscriber cannot tell a live subject's such row from an erased one's. The tester's script for that case still fails.

The tester's scripts for pg8-4 and pg8-5 cannot run to their end unchanged, since they wait for an export or a confirmation, which the fault stops. Without those waits, the app reads no erased row.

## Cost

A live subject's row that has lost its last known owner is hidden too while the fault stands. The team must delete or vouch for such rows after a copy, and for a table that takes over 10 s to search. A table that is already accepted is not searched.
A table's copy may be made several times, and a subscription with `disable_on_error` must be enabled again.
Each read of a table that keeps rows with no foreign key makes one more query of the catalogue. Not measured.

## What failed

The first fix of pg8-7 stored such a row without its erased owner. If the join then led to nobody, her data stayed for good, as a second tester showed (brk11-2). Repeating the copy has a bug of its own, which a third tester found (brk13-1): each waiting table keeps a slot on the publisher, and nine leave none for the table that they wait for. The fix stays, since that stall loses nothing and the error names the ways on. The test of pg8-7 marks the kept slot as expected to fail.

Keeping the publisher's stamps was rejected on paper. A stamp says that a row is older than an erasure, but not whether the erased subject had its key.

## Ended in 0.4.0

A first copy brings the stamps, so no table waits for another and no row is in doubt. The sections above describe the connector before
[owners were stored on the row](../postgres-stamps.md), and some of their tests have been [replaced](../postgres-tests.md).

Tests: `SubscriberTest.aFirstCopyBringsOwnersThatNoKeyLeadsTo` and `SubscriberTest.noTableWaitsForAnothersCopyAndNothingIsConfirmedMeanwhile`.
