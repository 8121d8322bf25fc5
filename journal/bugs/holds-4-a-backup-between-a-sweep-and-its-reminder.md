# A restore still lost a held shared row if the backup had its erasure but no reminder

An erasure is noted when its first sweep begins, and gets its reminder once it is verified. That can take long, as when the store has a fault.
The [fix of holds-3](holds-3-a-restore-lost-held-shared-rows.md) marked only the erasures that the database lacked. One from a backup or a standby of that time had neither a mark nor a reminder, so its held row was cleared if it was past its date.

This was found by reading that fix, and `RestoredHoldTest.evenIfTheBackupWasMadeBetweenTheSweepAndItsReminder` then showed it.

## The fix

An agent that has yet to grant a lease marks every erasure past the saved watermark, whether it was noted or not. The first reminder is set before the progress covers an erasure, so nothing lies between the two guards.

## What else was tried

Each case had a real cluster, agent and server, and held rows with no other owner, a live one and an erased one. None lost a row.

| Case | Test |
|---|---|
| A failover under a running agent, to a standby from before the erasures | `PostgresHoldsTest` |
| A recovery that loses the hold, which is placed again before `hold confirm` | `PostgresHoldsTest` |
| A publisher and its subscriber | `PostgresHoldsTest` |
| Rows that 0.5.0 kept: the hold is refused at level 5, and works after the raise | `PostgresUpgradeCheck` |
| A recovery from the archive | Run once, and not kept, since it took 80 s on a busy machine |
