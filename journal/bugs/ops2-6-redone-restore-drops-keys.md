# ops2-6: a restore that was redone dropped the newer backup's keys and checkpoints

## Found by

An independent tester of the fix for operator-3.

## How it showed

After a restore from an old backup and then from a newer one, the key file lacked the newer one's keys, and `verify --extends` rejected
an export that should have extended an auditor's earlier one.

## Cause

The trail that the others are appended to was chosen by Raft index, which the first recovery had advanced. Keys were not merged.

## Fix

Between eras, the trail with more checkpoints is kept, and the earlier on a tie. Every source's public keys are kept.

## Test

`RebuildTest.itAlsoKeepsThatBackupsTrailInItsOrderAndEverySourcesKeys`.
It fails under the mutants `recovery-keeps-the-newest-trail` and `recovery-drops-keys`.

## Cost

Only one chain of checkpoints can go on. If both histories signed some, an export of the other no longer verifies with `--extends`.
A pause that only the newer backup has is still lost, as the runbook says.
