# A second recovery lifted an erasure that was made after the first

## Found by

An independent tester who tried to break the fixes of recovery.

## How it showed

A subject was erased and reopened. The authority was restored from an older backup while her store was out of reach, and erased her
again. When the store returned, a plain `recover` made her live, and her erasure showed as complete. A reopening that only Redis
held did the same.

## Cause

The two erasures hash alike, so the store's log looked like a continuation, and nothing was overruled. Only overruled logs were
searched for erasures that a reopening would undo, and external stores were merged after that search.

## Fix

After every source is merged, the recovery looks at each reopening that only a store had. If it follows a tombstone that the
recovered authority made itself, the subject is erased again, provided that the stores' marks show the state to be whole. If they do
not, the reopening may be a true later one that the disks have lost, so the subject is held with a waiting request, and a note asks
the operator.

## Test

`RebuildTest.aMissedStoresReopeningLiftsNoErasureThatFollowedTheRecovery`, `norDoesOneThatOnlyAnExternalStoreHas` and
`itDoesFollowAnErasureFromBeforeTheRecovery`.

## Cost

In the doubtful case her rows are served until the operator lifts the hold.

## What failed

Always erasing again, as the tester proposed, would destroy a returned customer's rows when disks had been put back.
