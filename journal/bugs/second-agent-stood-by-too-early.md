# A second agent said "standing by" before it could replace the first

**Seen.** `examples/redis/run` failed in about one whole CI of three. It kills the first agent as soon as the second says "standing by", and `erase` then stayed "in force, but not confirmed".

**Cause.** In a cluster with one store, the first agent is at first the only elector. The second joins the roll in three steps: it saves a mark, the next roll is committed, and the
first agent witnesses that. The agent said "standing by" as soon as it had seen a heartbeat, which could be before any of them. With the first agent dead, the last step never came.
The authority was right to wait: disks from before the change would ask only the first agent, which had seen nothing.

**Fix.** Each answer to a second agent says whether it is still off a roll that needs it (`AttestReply.off_roll`). The agent says "standing by", in its status, its log and its gauge,
only after an answer that does not say so. Until then it says that it is waiting to count as a witness. It takes over all the same, since that keeps the store open for its apps.

- The field is negative, so that a member of 0.5.0, which does not send it, gives the right answer. Below level 6 every configured second agent counts.
- With a second store, second agents are not witnesses, and wait for no roll.
- PostgreSQL's agents are the same code.
- An agent that had been deposed by one on a different server also said "standing by", though it would not take over before it saw a heartbeat. It now says that.

**Test.** `SecondAgentTest.theFirstMayDieAsSoonAsTheSecondIsNotOffTheRoll`, with the mutant `second-agent-stands-by-early`. `itStaysOffTheRollIfTheFirstDiedBeforeItCame` shows the example's state.
With real processes, and the first agent killed as the second logged "is standing by", 4 erasures of 4 stayed unconfirmed before the fix, and none of 4 after it.

**What remains.** The second process of any cluster joins the roll in the same way, be it a hub or a store's node, and says "serving" a few tenths of a second before that.
If the only elector dies in that time, changes stay unconfirmed until it returns, or an operator writes it off and runs `hold confirm`. "Serving" is true of such a node, and must not wait for the roll, or a lost elector would keep its replacement from serving. That is [late-2](late-2-a-second-process-serves-before-it-witnesses.md).
