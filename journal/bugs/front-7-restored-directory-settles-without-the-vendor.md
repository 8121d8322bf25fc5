# A restored directory let an erasure settle without its vendor

Found by an independent tester of services and vendors. The directory was down at the erasure, and came back from a backup that lacked the address.

**Cause.** "No address" was doubted only after a restore that rewound an erasure.

**Fix.** It is also doubted if a look-up for that erasure has failed, and the directory now has no row of the subject. This needs feature level 5.

**Cost.** A subject whom the directory never knew, and who is erased while it is down, needs `cenotaph attest`.

**What failed.** The service's mark cannot decide this. A backup that is seconds old has the newest mark, and may still lack the address.

**Test.** `DirectoryTest.aSubjectThatTheDirectoryLacksAfterAFailureIsNotPassedOver`.
