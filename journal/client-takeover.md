# How the client rides through a takeover

The client used to send each write once, to the one node that its cluster file named. A crash left the writes in flight `Unknown`,
and a frozen node held them for 15 s. With three copies the whole wait may be 0.5 s after a crash, and 1.5 s after silence.

The options below were weighed by reasoning. Only the figures at the end were measured.

## Hearing of a new primary

| Option | Why not, or why |
|---|---|
| Wait for the old primary to fail | A frozen node says nothing, and its connection lasts about 30 s. |
| Poll the authority | Hearing within 100 ms takes over ten calls a second from each client and node, for ever. |
| Watch one member, and move when it is silent | It may be on the machine that froze. One that is cut off from the others still sends heartbeats. |
| **Watch a majority** | One of them is in the majority that commits the takeover. It costs two streams of three, or three of five. |

A client has one watcher for all its stores, started when it first opens one. The highest version of each shard wins.

## Choosing a copy

The first sketch had one shared target for each shard, which any failed request moved on. A read that fails because the authority is
away would then drag the write stream off a healthy primary, and turn plain refusals into `Unknown`. So each request has its own
`PrimarySearch`, and the shared `Route` changes only on the map's word or on an answer that only a primary can give.

Following every hint is wrong too. A copy that the map has just named may not know it yet, and hint at its frozen predecessor. So
hints are ignored for 1 s after the map has changed, and a node that is only hinted or guessed has 1 s to answer, doubling each time.
The client does not move to a claimant, which would only turn it away. It connects to every copy when it first writes to a shard, so
that no TLS handshake falls within a takeover.

## Sending again

Unanswered writes go first, in order, with up to 8,192 unanswered at a time. After a failure that limit is 16, so a primary that is getting
ready does not receive the whole backlog every 10 ms.

The first version sent one batch at a time, and waited for its answer. A run on separate machines then had a stall of 13.5 s, while the authority's leader
was on a slow disk. Refusals are answered only once they are audited, so a stream held several lone stragglers. Each became a batch of one, and all other
subjects' writes waited 2 s for each in turn.

A rejection speaks only for its own sending. So a write that has once gone unanswered is sent again after `OVERLOADED` or an unverified
refusal, and ends `Unknown` at its deadline. A deposed primary and one that has forgotten the sender both say `OUTCOME_UNKNOWN`.
Only the second says it twice running, which ends the write.

Resending in order does not by itself keep the order. Write 1 may be turned away and write 2 stored, with both answers lost in the
crash. Storing the resent write 1 would then undo write 2, and the app would hear `Accepted` for both. The client cannot see this, so
the shard never stores an id below one that it has stored. Such a write ends `Unknown`.

## Large values

An app's `InputStream` can be read once. A temporary file would put personal data on a disk that no erasure reaches, so an upload keeps
its pieces in memory. All uploads share a quarter of the heap, and one that finds no room is not sent again.

A download cannot take back what it has written. It reads the value again from the new primary, and goes on only if the SHA-256 of the
beginning equals that of what it has passed on. That needs no promise about offsets on other copies. A shard with one copy skips the hash.

Reads of a shard with one copy still fail at once when its node is down. No copy can take over, and an export should name the store now.

## Figures

All ran on one 32-core machine that other work kept busy, over loopback without TLS, with values of 100 bytes.

Eight clients wrote 100,000 a second to a key-value store with one copy, at a load average of about 30. The runs alternated.

| Client | Its CPU for each write, in three runs | Bytes allocated for each write |
|---|---|---|
| Before | 8.7, 12.5 and 11.5 µs | 507 to 519 |
| After | 11.3, 11.6 and 11.7 µs | 533 to 543 |

Then 64 clients wrote 100,000 a second to an append log of three shards with three copies, at a load average of over 100. In seconds
with no fault the longest wait was 55 to 245 ms. It was 1,665 ms when a primary was frozen, and 692 ms when the primary of two shards
was killed. All 3,199,808 writes were accepted, and the store held exactly as many rows. That was one run.

An earlier run killed a node that did not yet read the batches' senders. Of 249,988 writes it stored 14 twice, which is what a new
client would do to a cluster that has not been upgraded.
