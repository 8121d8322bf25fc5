# Legal holds, and the record of every control

## One winner

A hold checked by a read before the erasure is proposed leaves a window between the two. So holds are state of the fence
group, and the command that would append a tombstone looks them up itself, in a map in memory. Lifting or expiring the last
hold appends the waiting request's tombstone in that same command. A job on the leader that starts freed requests was the
alternative; it would have had a state, "free but not started", in which a new hold or a cancellation needed rules of its own.

## A held request has no position

An erasure's id is its position in the fence log, and every store reads that log. Giving a held request an entry there would
have taught every store about holds. It has a number in a space of its own (`h7`), which leads to the erasure once there is
one. HTTP answers 423, because 202 is what clients take for an acknowledgement. In gRPC it has the erasure id 0, which already
meant "not erased". Both existing callers took 0 for a wrong guess at the generation and tried again, so each would have
looped for ever on a held subject; both now look at `held_request` first.

## Commands arrive twice

A submission is retried across elections, so any command can be applied again, later. Erasing had been safe because it names
a generation. Cancelling breaks that: hold, request, cancel, lift, and then a late copy of the request erases the subject.

| option | why not, or why |
|---|---|
| Remember each request's random id | A client's second request joins the waiting one under another id, and its copy slips through |
| Compare the command's time with the cancellation's | It rests on two clocks |
| Ignore a subject whose request was cancelled after the revision that the proposer has seen | Chosen. The proposer guesses 0. If it is still waiting, it asks again with the revision in the answer; a late copy has nobody waiting. |

The rarer controls each carry a random id, and a copy repeats the first outcome. `HoldStateTest` replays both cases.

## Auditing

Writing to the audit group before acting would record holds that were then refused, and cannot cover expiry. Each control
writes a numbered event in its own command. The request copies new events to the audit group before it answers, and the leader
copies any that are left. The same events feed webhooks. The price is several round trips: a revocation took 171 ms at the
median, on a shared machine with a load average above 100.

## Listing a million erasures

Completion is not stored, so there is no index by state. Each filter is a set of ranges instead: what some node has yet to
confirm, a ticket's batches, or a binary search by time. Only what is left is read, 8,192 entries at a time. Medians of 5 calls
with 1,000,000 erasures and two stores, on that same loaded machine:

| call | all partial (a store paused) | all complete |
|---|---|---|
| first 100, or 100 by ticket or age, or one subject | 10 to 19 ms | 8 to 13 ms |
| 100 in the state that all are in | 19 ms | 12 ms |
| a state or risk that none has | 135 ms for an empty page, after 123,000 entries | 11 to 14 ms |
| counts | 759 ms | 6 ms |

Batches of 10,000 with a ticket, sent one after another over HTTP, took 2.3 s for the first 100,000 ids.

## Not solved

Stores do not hold the holds, so a recovery from an old backup loses the newer ones. It then erases nobody until an operator
confirms the holds (`authority-recovery.md`). The seeded simulation does not place holds.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

An erased subject can be held only while services or PostgreSQL keep its rows with dates. The rows then stay past those dates, and go within five minutes of the hold's end and any grace period. A deletion that has already begun is not stopped. The hold is refused if it could not save every kept row, as for those with no date, and while a fenced store has yet to say what it keeps.

- A reason is one line of up to 1,000 characters.
- A hold expires once the clocks of a majority of the authority, the leader's among them, have reached its time.
