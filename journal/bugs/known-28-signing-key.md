# Backups held the signing key, and a replaced key still vouched for anything

## Found by

Both were caveats in the manual.

## How it showed

By reading: a backup was a snapshot of the audit table, private key included, and operators are told to copy it off the host. The key file did not say which keys had ceased to sign.

## Cause

The key is part of the replicated state, and the key file was a plain list.

## Fix

Every recovery makes a new key, so a backup needs none. It is now made from a copy of the table in which the key is overwritten and its files are compacted.
The key file says when each key was replaced, and `verify` rejects a certificate that is dated later.

A forgery with an earlier date still verifies. It can have the very bytes of a certificate that the cluster might have issued then, so no offline check can reject it and keep
old certificates valid. Deleting the key's block rejects both.

## Test

`AuthorityBackupTest.aBackupHoldsNoPrivateKey` and `SignatureTest.aReplacedKeyVouchesForNoLaterCertificate`.

## Cost

A backup compacts the files of the audit table that span the keys. A key file has a line of text before each older block. A key that an earlier release replaced has no time until the next rotation.

## What failed

The first version took the time from the rotation's audit event, so old logs replayed to another key file. `KeptFolderTest` showed it. The time is now a field of the command.

## Still open

An independent tester then found that the new rule rejects a true certificate if the nodes that issued it and rotated the key are over five minutes
apart. `verify` says to fetch the certificate again, which works. Dating both by a majority's clocks was not tried. `ReplacedKeysTest` is expected to fail
for this, and for the backdated forgery.
