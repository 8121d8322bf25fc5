# A hub that was cut off carried a download on after the acknowledgement

Found by an independent tester of recent fixes. The hub had been paused, and could not reach the authority.

**Cause.** After the first barrier, a download went by the hub's own copy of the fences.

**Fix.** It passes another barrier after each MiB.

**Cost.** An outage of the authority cuts long downloads.

**Test.** Only the tester's script covers it.
