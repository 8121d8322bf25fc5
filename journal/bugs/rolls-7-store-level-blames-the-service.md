# `store level` blamed the service while the hubs ran 0.4.0

Found by an independent tester of upgrades. Every failure of the trial was taken for the store's, but an old hub has no such call.

**Fix.** The refusal says to upgrade the hubs. Skipping the trial would bring back [leads-14](leads-14-raising-a-manual-store.md), and a level cannot be lowered.

**Cost.** No level is raised between the authority's upgrade and the first hub's.

**Test.** `HostingRoutesTest`.
