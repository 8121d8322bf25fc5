# late-2: a cluster's second process serves before it is a witness

**Found** by reading, with [the second agent's case](second-agent-stood-by-too-early.md).

**Cause.** A hub or a store node becomes an elector only once the earlier electors have witnessed its joining. It says that it serves a few tenths of a second before that.

**Effect.** If the only elector dies in that time, and there is no archive, erasures and holds are in force but get 503. That lasts until it returns, or an operator writes it off and runs `hold confirm`.

**Why it is open.** The authority must wait, since disks from before the joining would ask only the dead node. The newcomer must not wait to serve, or a lost elector would keep its replacement from serving.

**Test.** `SecondAgentTest.aSecondStoreWitnessesOnceItServes` is expected to fail. It also shows that the first node's return ends the wait.
