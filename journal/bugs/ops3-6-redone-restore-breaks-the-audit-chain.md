# ops3-6: after a restore was redone, `verify` rejected the cluster's own audit export

## Found by

An independent tester of the operator's tools.

## How it showed

A store was added between two backups. The operator restored the older, and then the newer, which lacked nothing. A whole export was
rejected as changed.

## Cause

The first restore registered the store anew, with its own time, and the second began from that state. Neither source's checkpoints
then matched the merged lines.

## Fix

If a recovered state has acknowledged no erasure and no change of stores since, lacks another source's registrations or
retirements as that has them, and the source is at least as far on in the era that the recovery began from, the new recovery begins
from that source. The recovered disks are merged as a fork.

## Test

`SurvivingOrdersTest.aRestoreThatIsRedoneShowsTheRegistrationsThatTheNewerBackupSigned`.

## Cost

By reading, if the first restore's authority has erased someone, its state is kept, and the earlier checkpoints still do not match. So it is if it has changed the stores:
`SurvivingOrdersTest.evenIfTheFirstRestoreHasSinceChangedTheStores` is expected to fail.

## What failed

The first version also gave way to an older source when a store had been retired after the recovery. `theLastStoreStaysInService` showed it.
