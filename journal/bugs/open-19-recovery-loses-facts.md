# A recovery made up dates, lost signing keys and stopped a sound shard

## Found by

The manual's own caveats, and a run of recoveries during moves.

## How it showed

- An erasure that only store nodes had was dated from the recovery, so a late one looked punctual.
- A signing key that was newer than the backup was missing from the new key file, so `verify` called true certificates false.
- If a store's nodes restarted during a move or a raise while the authority was lost, the shard stopped, though it had lost nothing.

## Cause

A store's fence log has no times. Only the authority's disks had the public keys. And no saved state had the log id of a copy that had yet to join, so an election could not tell it from one that had lost its log.

## Fix

- `requested_at` and `due_at` are null if no source has them. So is the audit event's `at`, and a certificate's time of such a reopening. The event gives `recovered_at`, by which it is ordered and searched.
  A recovery at feature level 4 still dates the event by itself, since members of 0.4.0 must sign the same line. Lines that are already signed stay as they are.
- Each mark carries the six newest public keys under a seal, and a recovery lists them. A rotation waits for the store nodes to have its key.
- A copy saves its own log id in its spool, and a recovery goes by that if no in-sync set names the copy. This needs feature level 5.

A key, revocation or written-off disk of which no copy survives cannot be known. Certificates then name the store in `stores_with_unlisted_disks`. Revocations are in [known-25](known-25-a-store-that-lies.md).

## Cost

A certificate's `requested_at` and an audit event's `at` can be null. A mark grows by up to 310 bytes. A document whose record was lost is `UNCONFIRMED`, though its key is listed. A copy that dies just as it begins a new log, before it has saved the id, still stops its shard.
Saving the id first was weighed and not built. A copy that dies between that save and the log's swap would then name a log that it lacks, and one that has had no log yet stops the shard either way.
A fix needs a record that the copy has never counted toward a commit, and a recovery that leaves such a copy out of the set. Giving each store's list of disks to the other stores under a seal remains to be tried too.

## What failed

Dating such an erasure from the last thing known was rejected. A certificate would state a false date, and kept rows would be deleted early.

The first version saved no log id on a real node. The call had a default that did nothing, and a wrapper inherited it. A run on a cluster showed that, and the call now has no default.

## Test

`LostFactsTest.anErasureThatOnlyAStoreHadIsGivenNoDates`, `AuthorityBackupTest.aBackupRevivesNoKeyAndForgetsNoStore` and `ShardRecoveryTest.restartedCopiesThatHadYetToJoinGoByTheirOwnRecords`.
`LostFactsTest.itsAuditEventIsNotDatedLaterThanItWas` was expected to fail. `ShardMemoryTest.soDoesOneThatDiedJustAsItBeganThatLog` is expected to fail.
