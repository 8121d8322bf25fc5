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

So a date no longer decides. The digest of each certificate, audit export and lone checkpoint is committed to the audit group before the document is handed out, and the key file lists the digests of a
replaced key (`SignedRecords`). A document that a rotation overtakes is signed again. Only the first key that is not marked as replaced vouches for anything else.

That left two wrong answers. `verify` rejected a true document with no record as if it were forged, and with a key file from 0.2.0 it exited with 0 for a forgery.
Nothing can tell those two documents apart, so both now get a third answer, `UNCONFIRMED`, with exit code 8. An export gets it only after every other check has passed.

A document whose key was made wholly in history that a recovery lost got exit code 1 from the new key file. A document holds only its key's id, so there was no signature to check.
`recover --keys` now takes the old key file, and lists its keys and their digests too. Without that file the message still names it.

An export's header has the SHA-256 of its checkpoints' lines, so a thief cannot sign one of those again with another time. A key file lists 250,000 digests at most. All are stored, and `public-key --for` fetches a file with the one that is wanted.

## Test

`AuthorityBackupTest.aBackupHoldsNoPrivateKey` and `SignatureTest.aReplacedKeyVouchesOnlyForWhatIsListedWithIt`. `ReplacedKeysTest` takes the real key from a running authority, and forges with it.
It also fetches a certificate and the key file with over 250,000 digests on record. `NotesTest` covers the merge in a recovery.
`ProofTest` and `KeptFolderTest` check exit code 8. `AuthorityBackupTest` covers `--keys`.

## Cost

A true document by a replaced key is unconfirmed if 0.2.0 issued it or a recovery lost its record. A script that checks an archive of those gets 8 where 0.2.0 gave 0, so the changelog has an upgrade step.
`KeptFolderTest` asserted that 0. It now asserts 8, and 0 with a file that holds only the certificate's key.

Fetching a certificate or a checkpoint is a write to the audit group, whose format is 2, and its digest is kept for good. The key file grows by 33 bytes for each document, up to 8 MB. An export reads its checkpoints twice.

A backup compacts the files of the audit table that span the keys. A key that an earlier release replaced has no time until the next rotation.

## What failed

The first version took the time from the rotation's audit event, so old logs replayed to another key file. `KeptFolderTest` showed it. The time is now a field of the command.

The second fell back on the date wherever a list might be incomplete, to spare true certificates. That let backdated forgeries pass after every recovery.

The third rejected a 0.2.0 certificate with the key file that was saved beside it, which `KeptFolderTest` forbids.

The fourth printed `UNCONFIRMED` for it but exited with 0, which a script takes for proof.

Calling an unknown key unconfirmed was rejected on paper: anyone could then make an unconfirmed document, with no theft.
