# objects-12: an old Redis primary that still runs confirms erasures

**Found by** a review of the documented limits, and still open.

**How it shows.** A replica is promoted with `REPLICAOF NO ONE` while the agent stays on the old primary. Erasures complete, and the promoted server keeps the keys. The library finds it closed until an agent has swept it, but other clients read it.

**Cause.** The old primary is not told of the promotion, and sees only that a replica has gone.

**Option, worked through and not built.** Holding confirmations after a change of server does not help, since the agent sees no change. Holding them whenever a replica leaves would stop erasures at every replica's restart.

**Test.** `FenceTest.anOldPrimaryThatStillRunsConfirmsNoSweepThatTheNewOneLacks` is expected to fail.
