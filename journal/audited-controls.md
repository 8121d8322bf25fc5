# Copying holds to the audit log

## The problem

A hold is answered only once its event is in the audit log. Each caller used to read every unaudited event and submit one
audit command for each, so n waiting callers made about n² commands. Those filled the audit group's queue, which refusals
share, and stale writes got 503 in place of 409.

## Options

| Option | Verdict |
|---|---|
| Each caller copies only its own event | Linear, but still a command for each hold, out of order, and progress is no longer one number. Not built. |
| Only the leader copies, and callers watch the progress | Callers also wait for the progress to commit and reach their node. Not built. |
| One round at a time on each node, with up to 512 events in one command | Chosen. Nodes may copy the same events, which the log stores once, and the order is kept. |

Each change to the set of holds in force also copied all its ranges. Changes are now merged once a command. That was not
measured by itself, nor with a fragmented set. The limit of 100,000 holds in force is now 250,000.

## Measured

Three authority nodes, each pinned to 4 cores, and three key-value stores, on loopback. Holds were offered over HTTP at a
fixed rate, beside 10 erasures and 50 stale writes a second. The 32-core machine was shared: its load average was about 14 for
the first row and 95 to 130 for the others, so their latencies are mostly waiting for a core. The later rows include the wait
for [witnesses](witnesses.md). Each was run once.

| Build | Holds offered | Placed | Hold p50, p99 | Stale writes answered 409 |
|---|---|---|---|---|
| First release | 500/s for 10 s | 101 of 5,000 | 8.0 s, 19 s | 59 of 500 |
| Shared rounds, JVMs still cold | 500/s for 10 s | 5,000 | 2.6 s, 4.8 s | 500 of 500 |
| Shared rounds | 500/s for 20 s | 10,000 | 512 ms, 1,037 ms | 1,000 of 1,000 |
| The same, with 115,000 holds standing | 500/s for 20 s | 10,000 | 192 ms, 390 ms | 1,000 of 1,000 |

400 callers placed 99,967 holds in 92 s. The other 33 calls found their connections closed; we did not look into why.
