# Backups and archives held the seal key

## Found by

The manual's own caveats.

## How it showed

By reading. Whoever had a backup and a store node's token could forge a mark, which stops the authority, or a revocation.

## Cause

The key is in the replicated state, and in the command that adopts it.

## Fix

A backup's summary and an archived command get an HMAC of the key in its place. A recovery trusts only the key in `node.json`, and adopts it again.

**A removed member keeps the keys that it had.** No change can take a secret from a disk that is out of reach, so the fix ends their power. The authority replaces its signing key once the member has left both Raft groups.
The seal key stays, because old disks must know their seals. A seal is heard only from a store node in service, so it needs that node's token, [which can be replaced](open-23-stolen-node-token.md).

## Cost

Auditors need the new key file after each removal. The archiver parses each command. Backups that 0.4.0 took still hold the key.

## What failed

A blank in place of the key was rejected. Adopting a key raises the revision only if the seals change, so an archive would have replayed to other revisions.

## Test

`ReplacedKeysTest.aRemovedMembersKeySignsNothingMore`, `ShipperTest.theSealKeyIsNotShipped` and `AuthorityBackupTest.aBackupHoldsNoPrivateKey`.
