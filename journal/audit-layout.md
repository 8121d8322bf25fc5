# How refusals are stored

## The problem

The audit log must take 50,000 events/s, store each once although nodes retry, split and reorder
their batches, and list one subject's events in under 100 ms from 100M. Later it will be
hash-linked, and searched by store, type and time.

## Choices

Only the chosen options were built.

| question | options | choice |
|---|---|---|
| Storing once | a look-up for each event; a highest sequence for each boot; ranges for each boot | Ranges: one read and one write for a batch. A highest sequence would drop spooled events that arrive late. |
| The log | a row for each event; a row for each run | Runs of up to 256 events from one boot of one node, keyed by their last position so that a forward seek finds any. A run never changes and has one store, so it is the unit to hash or index. |
| By subject | positions in the index; whole events in the index | Whole events. Positions would cost a random read each, which on a cold disk spends 100 ms within about a thousand events. The price is a second copy. |
| Raft commands | one for each batch; merged | Two in flight, each of about 512 KiB at most unless one batch is larger, with 16 MiB waiting. When one fails, all that wait fail too, and their senders retry or spool. |

## Figures

One `AuditMachine` with no Raft applied commands of 500 events from 14 nodes, over 1M subjects with
UUID ids. Every 10M events, 1,000 random subjects were listed. The machine was shared and overloaded
(load average up to 114 on 32 cores), and the page cache was not dropped. The run was stopped for
time at 90M, and `audit-chain.md` has a later run to 100M.

| events | applied/s | a subject's events | listing p50 / p99 / max, ms | 1,000 of a busy subject's, ms | disk, MiB |
|---|---|---|---|---|---|
| 10M | 254,000 | 9 | 1.9 / 24.5 / 68.5 | 1.1 | 830 |
| 20M | 159,000 | 20 | 1.1 / 1.6 / 1.6 | 1.2 | 1,646 |
| 30M | 162,000 | 29 | 2.4 / 14.2 / 35.2 | 2.6 | 2,969 |
| 40M | 109,000 | 40 | 1.8 / 2.3 / 2.6 | 2.6 | 2,989 |
| 50M | 171,000 | 50 | 3.0 / 24.7 / 64.9 | 6.1 | 4,610 |
| 60M | 106,000 | 59 | 2.1 / 3.2 / 26.5 | 1.9 | 4,486 |
| 70M | 221,000 | 69 | 3.3 / 5.4 / 277.6 | 2.2 | 5,192 |
| 80M | 145,000 | 80 | 3.5 / 11.0 / 27.2 | 3.7 | 6,618 |
| 90M | 98,000 | 89 | 3.4 / 5.3 / 19.5 | 2.1 | 7,592 |

On the default cluster, on the same machine, 300,000 stale writes to one store were refused and
audited in 3.5 s, and streamed back in 0.5 s with none missing or extra in the count.
