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

That left two faults, of which an independent tester found the second. A forgery with an earlier date still verified. And a true certificate was rejected if the nodes that
issued it and rotated the key were over five minutes apart.

So a date no longer decides. The digest of each certificate and audit export is committed to the audit group before the document is handed out, and the key file lists the digests of a
rotated key (`SignedRecords`). A document that a rotation overtakes is signed again. Where there is no list, the time of the replacement is at least that of the latest document on record.

## Test

`AuthorityBackupTest.aBackupHoldsNoPrivateKey` and `SignatureTest.aReplacedKeyVouchesForNoLaterCertificate`. `ReplacedKeysTest` takes the real key from a running authority, and forges with it.
`NotesTest` covers the merge in a recovery.

## Cost

Fetching a certificate is now a write to the audit group, whose format is 2. The key file grows by 33 bytes for each document, up to 8 MB.

A backup compacts the files of the audit table that span the keys. A key file has a line of text before each older block. A key that an earlier release replaced has no time until the next rotation.

## What failed

The first version took the time from the rotation's audit event, so old logs replayed to another key file. `KeptFolderTest` showed it. The time is now a field of the command.

## Still open

A recovery may have lost records, and 0.2.0 kept none. A true certificate and a forgery then look alike, so such a key is still judged by date, as is one whose list does not fit.
`ReplacedKeysTest.aKeyThatARecoveryReplacedVouchesForNoBackdatedCertificate` and the two tests after it are expected to fail. Checkpoints are signed every 5 s, and are not listed.

A true certificate is still rejected, with the advice to fetch it again, if its record is lost: by date if the clocks were also far apart, and by the list if the disks were put back
so briefly that no store noticed.
