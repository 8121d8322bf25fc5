# A replica on a full disk went on until it exited

An independent tester of the fix for [open-21](open-21-a-write-that-fills-the-disk-ends.md) found it. That fix covered only copies that take clients' writes.

A replica that is nearly full now takes no record and no backup, and tries again every 5 s. It goes on sweeping and answers reads, but falls behind and is not ready.
Deletes do not reach it either, so the room must come from elsewhere. The test is `ReplicaTest.itTakesNoWriteWhileItsDiskIsNearlyFull`.
