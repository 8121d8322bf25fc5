# Redis trusts no clock by default

## The problem

A lease cannot be made safe. A holder whose clocks stop sees the same after a second as after an hour ([known-12](bugs/known-12-leases-and-clocks.md)).
Redis had one by default, and four fixes had each closed one more way for its clocks to fail. A store can have only two of these three: no clock, no
check for each request, and no waiting for a dead store. The default now gives up the second.

## The options

| Option | Outcome |
|---|---|
| Go on narrowing the lease | No. The last two cases are provably out of reach. |
| Make `withBarrier(storeClient)` the only constructor | It is three lines. But every released app would stop compiling, and would need a cluster file, a token and a route to the agent. |
| Keep the constructor, and have the server refuse it unless the store opts in to a lease | Apps would compile and then fail at run time, which is worse. |
| **Ask for the barrier through Redis itself** | Chosen. A released app is safe once its library is upgraded, with no change to its code. |

The app pushes a random name onto a list. The agent pops it, passes a barrier, installs the fences, and pushes the position onto a list of that name. The
app's script then demands that position, as it always has for `withBarrier`. Because the name is random, no restore of Redis can produce an answer that
is older than its question. A counter would have needed the same seals as the fences have.

The app asks again every 100 ms, so a request that an agent took to its grave is answered by the standby. With `withBarrier`, such a call fails.

The lease still exists. It closes the cache when no agent runs, so that apps fail at once and do not each wait 10 s. In that use a wrong clock costs only time.

The driver's own `BLPOP` lifts the socket's timeout, so a frozen server would have hung the app for good. The library sends it as an ordinary command with a
wait of 0.1 s.

## What it costs

Gets of 100 bytes, skewed over 1,000 subjects, on a 32-core machine with everything on loopback. Each run is 3 s, and the two builds alternated. The host was busy during the third pair.

| | 0.3.0, on its lease | With the barrier |
|---|---|---|
| One thread: p50, µs | 176, 168, 302 | 1,101, 1,214, 1,613 |
| One thread: p99, µs | 636, 567, 2,946 | 4,790, 4,728, 6,997 |
| 32 threads: gets a second | 21,616, 21,242, 9,765 | 7,495, 7,135, 4,759 |
| 32 threads: p50, µs | 385, 387, 712 | 3,896, 4,143, 6,228 |

So a call takes about a millisecond longer alone, and 3.5 ms longer among 32. There a call waits for the barrier under way and then for its own, and those are paced about 2 ms apart.

## Leases that remain

`onLease()` keeps the old behaviour, by name. Status and certificates list every store that has ever claimed a lease. They cannot know whether a Redis app
chose `onLease()`, so they name every Redis store, which overstates the risk.

A store that takes writes on one copy may no longer have a lease. A second process on a copy of its folders lacked what the first confirmed. With three copies, epochs shut the first one out.

## Sentinel

After a Sentinel failover, an erasure was complete while both servers held the key. Sentinel promotes a replica and tells the old primary seconds later, and in that time the agent swept the old one.

| Option | Outcome |
|---|---|
| Follow Sentinel with the driver's own client | It moves the agent to the new primary, but only after the announcement. The false confirmation comes before that. |
| `WAIT` for the replicas before confirming | A promoted replica has disconnected, and looks the same as a dead one. |
| Ask every replica for its role before confirming | It closes the window unless that replica is cut off from the agent. It was not built. |
| **Refuse a server that Sentinel watches** | Chosen. Every Sentinel subscribes to `__sentinel__:hello` on each server, so each of the agent's steps checks `PUBSUB NUMSUB`. |

A promotion by hand, while the old primary still runs and takes the agent's calls, cannot be seen from the old primary at all. The manual says to use `FAILOVER`.
