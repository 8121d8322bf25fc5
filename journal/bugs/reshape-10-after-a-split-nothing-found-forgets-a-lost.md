# After a split nothing_found forgets a lost disk

## Found by

An independent tester of splits and moves.

## How it showed

A child's subject got `nothing_found`, beside the name of the lost disk.

## Cause

Only the present holders were judged.

## Fix

The ancestors' lost disks and accepted losses count too.

## Cost

A loss has no date, so one in a parent after the parting also ends the claim for its child.

## Test

`SplitStateTest.nothingFoundIsNotClaimedForAChildsSubjectAfterALossBeforeTheSplit`.
