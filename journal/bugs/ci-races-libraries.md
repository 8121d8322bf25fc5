# Races in the checks of the libraries, the hub and check-service

The stages ran in loops on six shared cores of a machine at a load of 200 to 350. Some ran under a small program that holds random threads still.

| Stage | Runs | Failures |
|---|---|---|
| Python library | 2, and 1 of its newest tests | 0 |
| TypeScript library | 4 | 0 |
| sdk/java | 4 | 1 |
| sdk/spring | 3 | 0 |
| server/hub | 1 | 0 |
| Procedures beside a service | 4 | 0 |
| Example of MySQL, and compatibility | 3 each | 0 |

In the one failure, MySQL took over 10 s to count a batch of 512 subjects, which is the hub's own limit. That test class took 205 s then, and takes 60 s in a whole CI run, so nothing was changed.

The failure that began the search was the product's: [a table that came back withdrew nothing](tables-2-a-returning-table-withdraws-nothing.md). The rest came from reading.

## check-service missed mistakes when the service stalled

Its checks stage a race with pauses, and a stall could undo the staging. The check then passed a faulty service, and `test_a_mistake_earns_nothing` would fail. Single checks were repeated against the Python library's known mistakes, with threads held still for up to 500 ms, 8% of the time.

| Check | Cause | Missed before | First change | Final |
|---|---|---|---|---|
| A sweep starves behind writers | Four writers held the guard for 170 to 370 ms each, so a stall ended them all together. | 55 of 55 | 1 of 32 | 0 of 40 |
| A sweep blocks a neighbour | The neighbour wrote 300 ms after the sweep was sent, and one pass in three tries was enough. | 2 of 22 | 1 of 63 | 0 of 37 |

The first change gave six writers 610 to 1,270 ms each, and the sweep 600 ms. The final one also needs two passes of each check. No sound service failed either: 0 of 244 with the first change, and 0 of 40 with the final one.

Two more changes rest on reading alone. The old code gave no wrong verdict for them in 115 and 97 tries.

- Writers seemed to share a guard if one overtook the other, and SQLite would then have been called starved. They now share only if two writes end sooner than their pauses add up to.
- A write that the sweep overtook was never open during it, and showed nothing. That race is now staged again, up to three times.

## Tests that relied on timing

None of these was seen to fail.

| Test | What it relied on | Now |
|---|---|---|
| Python's `test_no_service_needs_a_hub_or_the_authority`, and Java's reads through `Shop` | A hub answers within the second after which a read goes by the guard. | The tests give that call longer. |
| `test_an_acknowledgement_waits_for_the_guard` | The hub hears of a pause before it sweeps again. | The pause comes before the erasures. |
| `test_a_refusal_is_audited_once_though_an_answer_is_lost` | The first hand-in succeeds. | The first one that succeeds loses its answer. |
| The client case "a write in doubt holds back the rest of its call" | Two calls end within its timeout of 0.5 s. | The timeout, which must run out, is 5 s. |
| TypeScript's "a service outlives an idle connection that the server ends" | The pool removes no other connection meanwhile. | It waits for that connection. |

## Holds on kept rows, across a reopening and a recovery

Each case ran on a real cluster. None lost a held row, and the rows went once the hold was lifted.

| Store | Steps |
|---|---|
| PostgreSQL | Hold, reopen, write, pass the date, lose every authority disk, recover, hold again, confirm. The new row stayed after the lift. |
| PostgreSQL | Reopen, erase again, hold, pass the date, reopen, ask for a third erasure, recover from one disk, confirm. The lift started that erasure, and the rows went 51 s later. |
| A service | Hold, pass the date, restore a backup from before the erasure, hold again, confirm. `reopen` was refused until the rows had gone. |

They take minutes each, so they are not in CI.
