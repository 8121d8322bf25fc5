# A node is one participant

## The problem

Each copy of a shard was a whole participant, with its own fence log, witness, connections, timers and 11 threads. The target is 400 shards of three copies on 6 nodes, which is 200 copies on each.
In 0.5.0 that took 13,681 threads and 6.4 idle cores of 12, and 10 million tombstones would have taken 42 GB on each node.

What a node needs is far less. One fence log of 10 million is 0.23 GB. An idle node with one copy takes 0.04 core, and liveness is a fact about five other nodes, not about 400 other copies.

## What is shared

| The node's (`LiveNode`) | Each copy's |
|---|---|
| The witness and its mark, with one call to each member | Its incarnation and standing |
| The fence log's files and index, and the turn to fetch (`FetchTurn`) | A view of that log |
| One connection to each other node from each network thread (`SharedChannel`) | Its barrier's rounds, which travel on those |
| A pool of threads for each kind of loop (`BorrowedThread`), and 32 for the logs | Its loops, write log and engine |
| The memory of orders, and a bound on what the gates hold (`GateMemory`) | Its saga, receipts and shard state |

## The fence log is read through views

Copies run on up to four threads. My first plan was to let them all read the live log, since any thread may already look a subject up. Reading `Admission` showed two ways for that to lose.
It judges a write and then notes the log's position. If a tombstone arrives between the two, the sweep does not wait for that write. And a reopening is in the index before the head moves,
so a write could be logged under a position from before its own generation, and a follower would drop it.

| Option | Verdict |
|---|---|
| All gates on one thread, as on a hub | A node could then use only one core for its requests. |
| Take one position before judging and another after | It mends those two places, and leaves every other reader to be checked. |
| **A view for each copy, which moves only on its loop and hides what lies beyond it** | Chosen. A copy sees exactly what it saw with a log of its own, so no argument or simulation changes. A live subject's look-up costs nothing more. |

A start merges the logs that 0.5.0 left, and deletes each once the node's log has synced it. Two histories stop the start, since either may be a recovery's only evidence.
The format is unchanged, so this waits for no feature level. If 0.5.0 is put back, its other copies fetch their fences again. A split no longer copies any.

## Rounds stay with the copy

A round says that *this incarnation* still stands, and carries its shard's state and its marks. One round for the node would carry the same for each busy copy, and the authority would do the same work for each.
What it could save is system calls, and sharing the connection saves those: all that a thread sends in one turn leaves together. It would also have needed a second protocol beside that of 0.5.0.
That was reasoned, and wrong. A node now has [one barrier](one-barrier-for-a-node.md).

## Threads

Letting each loop's own thread time out would have been two lines. But a loop with a timer never idles for long, and a burst of erasures wakes every copy's verifier at once. So loops borrow from a pool with no limit,
and a store that hangs still holds up nothing else. Up to 24 loops keep their threads while they wait, so a node with one copy runs as it did. A pool is for one name, because profiles and priorities go by a thread's name.

A log's thread also carries its follower's connection, so it cannot be borrowed. Logs share 32. That number is a judgement: a sync then delays the five or six logs beside it.

## Resting

With over 16 copies on a node, one that has had nothing to do for a second does less. Nodes with fewer never rest, and the main benchmark has none that does.

| | Busy | Resting |
|---|--:|--:|
| The gate's tick; its barrier when nobody asks | 50 ms; 0.5 s | 0.5 s; 2 s |
| A primary's heartbeat | 100 ms | 150 ms, and only for an echo |
| One that wakes the follower's log thread | 100 ms | 2 s |
| Upkeep | 250 ms | 2 s |

Periodic tasks fall on common beats (`Loop.onNextBeat`), so one wake-up and one system call serve many copies. A follower waits 750 ms for its primary as before, so a resting shard bears a stall of 600 ms where a busy one bears 650.
Half of the simulation's nodes rest.

One heartbeat for each pair of nodes would cut the rest. It was not built. It needs a way to wake a follower whose primary has resigned, when that message can be lost, and it is a new protocol between releases.

## The shard map

Every change of one shard sent the store's whole map to every node and app, and a node's death makes about 270 changes. A watcher now says that it takes changes, and is sent only those. The authority already commits such changes in batches.
The gain was not timed.

## What each step gained

These are counts from one run of each build, on 8 cores of a machine that other work kept at a load of 20 to 240. No time from it means anything. It had 144 shards on 3 nodes, and the figures are for one node.

| Build | Threads | Idle cores | Open files | Syncs at the start, on all nodes |
|---|--:|--:|--:|--:|
| Before | 1,666 | 0.44 | 3,406 | 43,000 |
| One witness, shared connections, borrowed threads | 271 | 0.365 | 2,027 | 36,800 |
| One fence log, resting, one memory of orders | 283 | 0.10 | 1,871 | 22,900 |

Of the last 283 threads, 143 were RocksDB's, one for each database's trash. Those now start only once a database has grown, so a node of large copies still has one for each.

| 200,000 erasures | Before, 144 copies a node | After, 200 copies a node |
|---|--:|--:|
| A node's disk grew by | 608 MB | 7 MB |
| A member wrote, to sockets and files | 2,600 MB | 340 MB |
| A node's threads at the end | 2,100 to 2,500 | 230 to 280 |

With 400 empty shards on 6 nodes the store had 756 threads and took 0.65 idle cores, a minute after its start. Each member took 0.1 core, where it had taken 1.2.

## Under load, on a quiet machine

One run of `testing/bench/many-shards` had 32 cores, of which the host took about 2, and one disk for all nine processes. It broke no promise, and **missed the goals for writes by far**.

| 400 shards, 20,000 writes a second | Goal | Seen |
|---|--:|--:|
| Write p99 before the kill | 25 ms | 2.5 to 4 s |
| Longest wait after a node was killed | 1 s | 22.7 s |
| Takeovers | 67, and as many when the node returns | 189 |

The cause was not traced. That rate needs about 60,000 syncs a second, and the disk does about 15,000. Each write also takes rounds of its own at the authority, which are hedged and repeated when they are slow.

A later run of the same script had 8 cores of an overloaded machine, and 300 writes a second. It broke no promise either. Idle, the store had 723 threads and took 0.61 cores.
Primaries asked 299 times to hand over because they could not reach the authority, which was only slow. `Fitness` trusts a follower that has had no late barrier for 700 ms,
and a resting one sends a barrier only every 2 s. Whether that is the cause was not examined. The build from before also had 53 new epochs in a burst of erasures, with 144 shards.

## Takeovers

One shard was taken over 167 ms after its primary was killed, under a light load: the claim at 92 ms, the new set at 134, and then the last record applied.
So the protocol leaves room for a takeover in 0.3 s, and what is slow at peak is still to be traced. With 48 primaries on the dead node the slowest took 1.0 to 1.4 s, before and after this work, on a machine too busy to rank them.

## Wrong guesses

- Sharing threads and connections was expected to halve the idle cost, and took off a sixth. The cost was in the number of timers and heartbeats.
- The copy that fetched kept its turn for as long as it kept asking. One whose stream had broken thus stopped all the others, which the first test of it showed.
- Two fifths of the start's syncs had nothing to do with the copies' data. The orders list the store's disks, so each copy's start made every other copy save its own file of them again.
- A share of a channel cancelled a call that was made after it had closed, and gRPC then throws when the caller sends. An agent that opened its store again thus halted. I had tried the change only on store nodes, and the agents' tests found it.

## Not done

- Each copy's saga reads every fence to find its own.

The logs have since come to [share a sync and four threads](one-sync-for-a-node.md), and the engines' memory has bounds.

## The list of disks

The orders named at most 256 of a store's disks. That gave no wrong answer as a rule, since a recovery that finds a full list has certificates say that disks may be forgotten. But a store of 1,200 copies would always have said so.
And two lists that each had room could overflow when joined, with no such word. From level 6 the list has 4,096, and says whether it has ever dropped one.

## Hand-overs for a slow authority

A primary that could not reach the authority gave way to a follower that had not been late for 700 ms. An idle follower asks every 500 ms and is late after 250 more, so it often qualified while the authority was slow for all. A resting one nearly always did.
It must now have been in touch for 3 s. `TakeoverTest.anAuthorityThatIsSlowForAllMovesNoShard` failed on all eight seeds before.

## Ten million erasures on crowded nodes

One run erased 10 million of 110 million subjects in 200 shards on 3 nodes, so each node had 200 copies. The store had almost no rows, and the heaps were limited to 1,500 MB.
It had eight cores of a machine whose load was 140 to 240, so the times are upper bounds. It broke no promise, and no shard was taken over.

| | A store node | A member |
|---|--:|--:|
| Disk | 274 MB, of which the fence log is 215 | 457 MB |
| Resident memory at the end | 2.3 GB | 1.9 GB |
| From a start after a kill until it serves | 8 s, in 0.9 GB | Not timed |

All were complete in under ten minutes. A new node was not timed here; [one with a single copy](many-services.md#ten-million-erasures) took 24 s.
