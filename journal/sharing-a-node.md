# Sharing a node among its callers

## The problem

Ordinary callers could stop a node in four ways, each found in a trial of the first release.

- 1,000 concurrent lists of 1,000 rows of 4 KB ended a store node with `OutOfMemoryError`. The gate charged a read 16 KiB, and
  only until it had run. Its 4 MiB answer then waited for the socket, uncounted.
- 64 concurrent batches of a million ids ended an authority node, which parsed before it counted.
- 20,000 idle connections with no token used up a node's files.
- 300 slow bodies, or callers that never read, took all 256 HTTP threads, and `/readyz` with them.

What the node is working on comes free by itself, so a queue is enough for that. What it holds for a caller who neither sends
nor reads never comes free, so a limit alone only decides who is starved. Something must take it back.

## Options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| Reserve a read's worst case | 5 MiB each allows about 60 reads at once. Small reads come in thousands. |
| Wait for memory inside the gate | A sweep drains the gate, so a caller who never reads would hold up erasures. |
| Run the read, charge what it cost, and if there is no room drop it and wait outside the gate | Chosen (`BoundedReads`). Only a read that found no room runs twice. A take cannot be dropped, so it asks first. |
| Jetty's `NetworkConnectionLimit` | It was in use. It stops accepting, so idle connections shut everyone out, and it knows one port only. |
| One table for all ports, where a newcomer pushes out an older connection | Chosen (`ConnectionTable`). Those with no token go first. |
| Timeouts or a least data rate | They cut a slow caller on an idle node, and free a busy node too late. |
| Cut a stalled caller only when another call needs the room | Chosen (`ResourcePool`). Stalled is under 64 KiB in 2 s of waiting. |
| Make every HTTP handler asynchronous | Exports and the authority's routes are plain blocking code, and Java 17 has no virtual threads. |
| Gather short bodies and buffer short answers with no thread, and ration threads for the rest | Chosen (`ReadAhead`, `WriteBehind`, `Exchange`). |

A pool has two classes of call, because apps often share one token: its small calls must pass its own large ones. Behind a
backlog of a second the newest call goes first, for the same reason.

## Results

One run of each, with both builds running side by side on 32 cores at a load of 40 to 65, so small differences mean nothing.

| | Before | After |
|---|---|---|
| 1,000 lists of 4 MB at once, 1,792 MiB of heap | 1 answered, and the node ended | All answered, in 14 s |
| A take in flight during `down` | 500 | 503 |
| Node CPU for a small write over frames, µs | 4.0 to 7.8 | 2.9 to 4.8 |
| Node CPU for a small HTTP get, µs | 356 to 534 | 328 to 467 |

`OverloadTest` repeats the four faults on nodes with 256 MiB of heap and 1,024 files.

The first version made a small get dearer. These are the node's CPU for one, with 2,000 in flight, as the median of nine rounds:

| Step | This build, µs | The release beside it, µs |
|---|--:|--:|
| Every read takes the pools' locks | 24.3 | 15.5 |
| A small value is sent by the thread that read it | 22.2 | 18.1 |
| Answers of up to 2 KiB, and the first half of the gate's places, take no pool's lock | 15.7 | 18.7 |

The profile showed little in the pools' own code, and the reading threads' CPU had risen. That pointed to eight threads
contending for a lock.

## Wrong guesses

- The first shares let one token's small calls fill more of a pool than large calls may, which shut out every other token's
  large calls. A test of blocked handlers found it. An owner's limit is now below the large calls' limit.
- A handler was started from Jetty's callback for arriving data. Jetty makes those callbacks one at a time, so a long chunked
  body that came in late parts waited for ever. Long bodies now move to another thread first.
- gRPC keeps a unary call's request unparsed until the caller half-closes, so its report that a message has been read does not
  mean that the bytes are free. They are counted until the handler has them.

## Not done

The gate's budget for writes is shared by stream and not by token, so one app with several streams can fill it, and others are
then told to retry. Shares of memory over gRPC and frames are by connection, so an app with many connections gets many shares.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

A node shares its memory, files and threads among its callers, on every port. The limits follow from its heap and from its limit on open files.

- **Connections** may take half of the process's files, and there may be one for each 128 KiB of heap. At that limit, a new connection pushes out the oldest one that
  has shown no token. If there is none, it pushes out an idle connection of the token that has the most. The cluster's own nodes are never pushed out.
- **Calls** may hold a sixth of the heap, and each counts at its real size. A call that finds no room waits up to 8 s, and then gets 429 or
  `RESOURCE_EXHAUSTED`. Small calls do not wait behind large ones, and `/readyz` never waits.
- **Writes** on streams may freely fill seven eighths of a shard's room for waiting writes. Beyond that, a token may hold half of what the others leave. So another app's writes still find room.
- **A stalled caller** is one that moves less than 64 KiB in 2 s of waiting. It is cut off as soon as another call needs its room.
- **One request** may have 200,000 JSON values, or 250,000 protobuf entries. They are counted before they are parsed.

A node runs 16 exports at once for one token, and 26 in all. Another waits up to 8 s for a place. Exports answer HTTP/1.0 with 505.
