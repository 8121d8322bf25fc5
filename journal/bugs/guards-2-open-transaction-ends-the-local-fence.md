# guards-2: one open transaction ends every process's local fence

**Found by** an independent tester of the fixes to the services' libraries. No release has it.

**How it showed.** An erased subject's transaction had been open for 15 s when the hub stopped. Another subject's writes then failed.

**Cause.** A process ends its trust once its guards have been behind for ten seconds, which stops a clone of the database. A blocked guard holds them back too, though its erasure was never acknowledged.

**Still open.** The hub's vouch should tell guards that are only blocked on the known server from guards that are missing.

**Test.** It has none yet.
