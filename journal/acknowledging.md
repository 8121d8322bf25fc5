# Acknowledging a change: ask the peers, and pin the generation

## The problem

A barrier hears from a majority's *applied* state, so an erasure may be acknowledged only when a majority has applied it.
Raft reports the commit, which is earlier. Raft's client also retries across elections, so a command can be applied twice,
the second time arbitrarily late.

## Learning what a majority has applied

| Option | Verdict |
|---|---|
| Ask each peer once for each request | Not built. Calls grow with requests. |
| Every node pushes its position to every other after each command | Not built. It saves half a round trip, but sends for each receipt when nobody waits, and needs streams kept alive. |
| **One held question for each peer**, for the lowest revision that anyone awaits | Chosen. One round trip for any number of waiters, and silence when idle. |

The unit is a *revision*, which counts changes to fences, incarnations and the registry. Raft's index would do, but
receipts advance it all the time, and every read would then wait for a round trip. A read at a revision that a majority is
already known to have applied waits for nothing more. Remembering a peer's answer is safe only because a restarted node is
silent until it has caught up.

Conflicts wait too, since "the subject is at generation 4" reveals a fence. Receipts do not wait.

## Commands that arrive twice

An erase that accepts any generation, applied again after the subject was reopened, would erase a returning customer. So
no command says "any".

| Option | Verdict |
|---|---|
| Remember each command's id in the state | Not built. More state, and a rule for when to forget. |
| Read the generation first | Not built for erasing: a leader round trip before every erasure. Reopening, which is rare, does this. |
| **Guess generation 1**, and send the misses again with the generation that came back | Chosen. Only a reopened subject costs a second command. |

A repeated reopening finds the subject one generation on and reports success. A repeated start finds its own boot id, or
names an incarnation that is no longer the newest. A repeated receipt has an old sequence number.

## Batching

Two commands are in flight for each node. A change goes at once if there is room, and otherwise shares the next command,
so there is no timer to tune and an idle cluster adds no delay. The number two has not been compared with others.

## Figures

Three processes and the driver on a shared 32-core machine, at a load that rose from 25 to 68. One run.

| Measure | Result |
|---|---|
| One erasure at a time, to each node in turn, first 1,500 | p50 8.9 ms, p99 60 ms |
| The next 1,500 | p50 4.8 ms, p99 16 ms |
| From sending the last receipt to the end of a wait on another node, same 1,500 | p50 4.4 ms, p99 20 ms |
| Acknowledged erasures that a majority's barrier replies then lacked | 0 of 3,000 |
| 3M UUID subjects, six callers, 10,000 a call | 387,000/s |
| Barriers on one stream, 32 outstanding, no fences to send | 98,000/s |
