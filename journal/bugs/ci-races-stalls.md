# Races under a stalling disk

The tests below had not met the [stalling disk](ci-races-store.md), which holds every `fsync` for up to 2.5 s once in 8 s. They ran under it and under a small program that holds random threads still, beside a whole CI and at a load of 130 to 180.

| What ran, once each | Tests | Failed |
|---|--:|--:|
| `server/hub` | 152 | 0 |
| `tools/cli` | 153 | 0 |
| `sdk/java` | 83 | 0 |
| `connectors/redis` | 110 | 1 |
| The classes of `store/engines` that have threads or waits | 295 | 0 |
| 68 classes of `server/authority` | 517 | 0 |
| The TypeScript library | 40 | 0 |
| The Python library, without check-service's tests | 91 | 0 |

The stall reaches only programs that sync through the C library.

## What changed

| Test | The race | Seen | Now |
|---|---|---|---|
| Those with a Redis that keeps a log | The server synced every write before it answered, and a call has 2 s. | `RedisContractTest`, once in three runs | It writes its log before it answers, and does not sync it. The tests kill only the process, and 30 such kills lost no write. |
| Python's `test_calls_behind_a_slow_hub…` | Calls merged only if their threads woke within 50 ms. A call that hung for 3 s was also sent again. | By reading. It passed 8 of 8 runs with threads held. | The test sets both waits, and demands 4 requests where it allowed 29. A second test covers the wait's end. |
| `LostCopyTest`, `NodeOfCopiesTest` | The node that they took for a follower could have become the primary. | By reading | `TestCluster.inOneEpoch` gives answers from a stretch in which the shard kept its epoch. They are judged afterwards, once. |
| `NodeOfCopiesTest`, its refusals | The primary could change before the authority was killed. | By reading | It finds the primary after that. |
| `CleanStopTest` | The primary could be replaced just before its stop. | By reading | If the node's own log shows that, a second cluster is stopped instead. Its mutant still fails it, and it passed when its first stop was aimed at a follower. |

The three system tests then passed with threads held, and again with the stalling disk too.

## What still depends on the machine

- **Redis's race is smaller, but not gone.** The server still syncs in its main thread as it starts and as it rewrites its log. That is 161 syncs in `RedisContractTest`, where there were 633. One of two runs after the change failed at such a sync, during a purge. A node would try that purge again.
- `CleanStopTest` fails if the primary's last write takes over a second, since the node then stops without a hand-over.
- `NodeOfCopiesTest` fails if the authority is killed in the middle of a takeover.
- TypeScript's test of merged calls fails if it takes 3 s, and `ConditionProbeTest` if a deletion takes 4 s.

## A pause may come too late for a node with several copies

This was found by reading, and is now [late-3](late-3-a-copy-sweeps-after-a-pause.md).
