# A paused lake stopped counting

**Found by** an independent tester of Iceberg.

**How it showed.** After a hub's restart during a pause, a late row was readable and its erasure stayed settled.

**Cause.** A job's first count asked for leave, as a change does.

**Fix.** Counts ask for none.

**Test.** `UncountedTest.aHubThatStartsDuringAPauseCounts`.

**Cost.** A paused store is still read.
