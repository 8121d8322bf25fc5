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

That did not cover a first attempt that had erased someone or changed the stores. Now the chain that goes on also decides how the registry's
lines read. `RegistryLines` shows the ones that it signed first, with their own names and times, and the state's other changes after them. The stamps that
completion and leases go by stay as they are. If every source has signed a requester or a change that the merged state lacks, a new chain begins.

## Test

In `SurvivingOrdersTest`: `aRestoreThatIsRedoneShowsTheRegistrationsThatTheNewerBackupSigned`, `evenIfTheFirstRestoreHasSinceChangedTheStores`, which was expected to fail
and now compares the audit trail's lines, and the two cases after it. The mutants are `recovery-shows-its-own-registry` and `recovery-keeps-a-broken-chain`.

## Cost

`cenotaph stores` may give a later time for a registration than the audit trail does. No earlier checkpoint is extended by a new chain.

## What failed

The first version also gave way to an older source when a store had been retired after the recovery. `theLastStoreStaysInService` showed it.
Replacing the stamps themselves was rejected on paper: an earlier retirement would settle erasures that the first attempt had made since.
