# guards-5: the failover's command can do nothing, and say nothing

**Found by** an independent tester of the fixes to the services' libraries. No release has it.

**How it showed.** `store fence NAME local` ran after a promotion, and before the service had started on the new server. It exited with 0, and erasures got 503 until a second run.

**Cause.** `GuardLedger` adopts only a server that a hub has reported.

**Still open.** The manual now says to wait for the alert. The command should say whether it has adopted a server.

**Test.** It has none yet.
