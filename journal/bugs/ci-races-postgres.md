# Races in PostgreSQL's checks

The PostgreSQL stages failed in two whole runs of CI, but not by chance. Each time the same test failed on 15 and on 18, because it played a node and did not give the answer about holds
that the product had begun to wait for. A search for real races followed. It found four by reading, all in tests and examples, and none in the connector.

## What was found

| Where | The race | Fix | Evidence |
|---|---|---|---|
| `TestServer.newStandby` | A second standby's base backup makes a checkpoint, which removed WAL that the first had yet to fetch. The first then never caught up. | The primary keeps 64 MB of WAL once it has a standby. | Of 90 pairs of standbys, one was stranded, and others met the error just after they had the segment. With the fix, none of 150 saw the error. |
| `AttachLocksTest.itGetsTwoTablesThatAreEachAlwaysBeingRead` | A reader lets go once it sees that `attach` has waited 60 ms. If it stood still for 340 ms it missed the wait, and `attach` rested until the read would end. | A read that nobody has waited for in 5 s is replaced at once by the next. That leaves no gap. | With a pause of 500 ms put into a reader, the old test failed and the new one passed. The new one still fails if `attach` keeps its later waits at 25 ms. |
| The mutant `postgres-standby-not-awaited` | The standby's lease of 2 s could end by itself before the check. | A new test has a lease of 24 s, and sees the report wait. The old test stays. | Not seen. The new test catches the mutant. |
| `examples/postgres/run` | It killed the first agent without knowing that the second had started. | It waits for "standing by". | Not seen here. The Redis example [failed so](second-agent-stood-by-too-early.md). |

## What was run

The machine had about eight runnable threads to a core. Everything ran under a small program that holds random threads still, for up to 200 ms and in some runs 600.
Autovacuum visits a test's database only now and then, so the module's runs had `autovacuum_naptime` at 1 or 2 s.

| Check | Runs | Failures |
|---|---|---|
| The whole module on 15 | 1 | 0 |
| 53 tests with threads and deadlines, on 18 | 5 | 0 |
| The random histories, subscribers and shared rows, on 18 | 1 | 0 |
| Operators' procedures, seeds 2, 16 and 3 | 4 | 0 |
| The example of PostgreSQL | 5 | 0 |
| The example of Django | 3 | 0 |
| The twin and the marked values, on 15 and 18 | 2 or 3 each | 0 |

## Wrong guesses

- **A slow disk.** In a whole CI run, the longest sync of a file in 98 checkpoints took 8 ms. So `fsync` stays on.
- **The fixture's shipper dies unseen.** An unchecked exception would end it, and give ["the agent is down or behind"](pg12-3-slow-flush-passes-for-a-dead-agent.md). A build that printed such exceptions printed none.
- **The fixture's lease of a minute.** In a whole CI run, no test that relies on one grant took 20 s.

## Whether a seed fixes the path

- `RandomHistoryTest` draws from its seed and its model. The database can steer it only by refusing a write that the model allows to go either way. Each of its eight printed seeds gave the same counts of outcomes in CI and under these pauses.
- The procedures chose the same steps in five runs. Their faults strike a split or a move at a moment that varies, and the file that is damaged varies too. Their check allows for that.
- The twin draws only from its seed. The marked values and `RacingWritersTest` have writers that really race, and judge only what holds in every order.

A model that had not written it read the change that makes the random histories answer about holds after a restore. It removes no assertion, seed or step, and a real node gives that answer before it sweeps.
The histories never answer "held", and do not look between the restore and the answer. Only `RestoredHoldTest` and `KeptLedgerTest` do.

## What still depends on the machine

| Check | What would have to happen |
|---|---|
| The example of PostgreSQL | The takeover outlasts the lease of 5 s. This is the nearest limit. The second agent waits 1.75 s, and then claims and surveys the database with cold code. Four runs with other loops on their cores had 0.2 to 1.9 s left, and six without them had 1.5 to 2.6 s. Warming that code while the agent stands by has not been tried. |
| The twin and the marked values | The agent stands still for the whole lease. At least 3.2 s were always left. |
| `StandbysTest.oneWhoseClockIsSteppedBack…` | A few queries take 2.7 s, and the primary's lease ends. |
| Any test that expects a refusal | The test's process stands still for 3 s. |
| `AttachLocksTest.noAppIsEndedForADeadlock`, and restores beneath an agent | A backend stands still for over 500 ms, so that the server's check for deadlocks comes before its lock timeout. |
