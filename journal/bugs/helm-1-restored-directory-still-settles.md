# A restored directory still let an erasure settle without its vendor

Found by an independent tester of recent fixes. It is what [front-7](front-7-restored-directory-settles-without-the-vendor.md) left. The vendor was down or paused, or the hub was stopped, while the directory came back from a backup that lacked the address.

**Cause.** The directory's hub did notice the restore, but that only ruled out `nothing_found`.

**Fix.** The authority notes when a service last went back, and doubts "no address" for every erasure that was requested before then.
The vendor's hub may ask before the directory's hub has noticed. So it also sends the count in the directory's mark, and the authority refuses one that is below the last it has heard. This needs feature level 5.

**Cost.** One more call to the directory when it has no address. A subject who really has none, and whose erasure waits across a restore, needs `cenotaph attest`.

**Still open.** A restore that loses under 5 s is missed, unless a look-up fails meanwhile. So is an address that was lost before the request. Doubting every later erasure would have a person attest for each subject with no address, for good.

**Test.** `TestimonyTest.aDirectoryThatWentBackIsDoubtedBeforeAndAfterItsHubSaysSo`, which was seen to fail without the fix. `soIsOneThatWentBackJustBeforeTheRequest` is expected to fail.
