# Restored rows that do not outnumber the tally show as new

Found by a reader of the manual's limits (L17). **It is open.** One table is restored without `cenotaph_guard`, so that a reopened subject's erased rows replace at least as many new ones. Reads show them.

**Cause.** The tally is a number, and the service's rows carry no generation.

**What was considered.** A digest of the rows' keys needs `export`, which is optional, and would read every value of the subject on each read and write. It would also fail a subject whenever a job deletes one of its rows outside the fence, which is harmless and common. A set of keys would allow that, but is a second copy of the subject's index. A generation column in each table is sound, and ends the promise that a service's tables need no change.

**Test.** `OpenBugsTest.restoredRowsThatReplaceAsManyNewOnesAreNotShown`, expected to fail.
