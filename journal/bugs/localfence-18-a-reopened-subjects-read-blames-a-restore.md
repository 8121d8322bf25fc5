# A reopened subject's read blames a restore

Found by an independent tester of the services' libraries. Reads beside a reopened subject's writes failed, and said to delete restored rows.

**Cause.** The tally and the count came from two snapshots.

**Fix.** An excess counts only if the tally stands still around the count, three times.

**Test.** `WaitsTest.aWriteBetweenTheTallyAndTheCountIsNoRestore`.

**Cost.** A true excess is counted three times.
