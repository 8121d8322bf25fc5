# A node that holds several copies

A store node used to be one shard. With three copies it holds several, leads some of them, and must
say so to callers that range from the new client to `curl` and the client of 0.1.0. The figures
below come from one machine with a load average near 100 on 32 cores, so they are upper bounds.

## Folders

| Option | Why not |
|---|---|
| Every copy in `shard-N/` | Released folders would need a migration that moves data, log and backups, which may be three file systems. |
| A folder tree for each copy beside the node's | Operators' mounts, and "delete `data`", would cover one copy only. |
| **Shard K on node K stays in place; the others go in `shard-N/` inside the same folders** | Chosen. The copy in place only ever touches names of its own there (`current`, `incoming`, `writes`, ten digits). |

A node opens the copies that its node.json or its folders show, and adds those that the shard map
names. A node that was wiped and given its node.json from before a raise had both its copies back,
and in sync, when first looked at, a few seconds after its start.

## Routing a stream

Hashing every subject in the router would double the hashing, because each copy checks its own
writes. A batch with a sender is of one shard by contract, so it is routed by its first write. Only
batches with no sender, in a replicated store with several shards, are split. This was reasoned,
not measured.

## What the released client does with new causes

Its source maps every cause but `OVERLOADED` to `Invalid`, "can never succeed, and is not stored".
That made the obvious design wrong twice:

- `OUTCOME_UNKNOWN` would have told it that a write was not stored when it may be. A stream that
  names no sender now ends with UNAVAILABLE, which every client takes as unknown.
- `NOT_PRIMARY` from a one-copy node that is starting or has lost its log would have made apps drop
  writes that they used to retry. There gRPC still says `OVERLOADED`.

The released client wrote 40,000 rows to a raised store while the primary was frozen for 3 s. All
6,266 `Accepted` were stored, and none of the 27,260 `Invalid`. 6,474 were `Unknown`.

Over HTTP a 503 to a write promises an audited refusal. 500 suggests a bug, so an unknown outcome is
504.

## Takes that name no shard

Waiting at all led shards at once could take jobs from two of them for one caller, and hide the
spare ones for their visibility. So a taker tries each shard, and then waits at each in turn for
100 ms. The price is up to 100 ms for each other shard, which `?shard=` avoids.

## Replicas

A frozen primary ends no call, and keep-alive takes over 10 s. The replica drops its connection when
the shard map names another node. In five freezes the first write on the new primary came after 0.98
to 1.13 s, and the replica had it 0.05 to 0.65 s later.

## Refusals on a second machine

Sending each batch to a peer as it is spooled would be simpler, but loses the batches spooled while
no peer was up. A second cursor in the spool covers those and a restart too, and merges small
batches. The authority accepts a peer's refusals by the store in the node's name. Checking its
registry was rejected: a batch that it refuses blocks the spool behind it for ever. For the same
reason the peer makes the audit log's checks before it keeps a batch.

## The backup that failed after a pause

The first guess was Jetty's idle timeout of 30 s. Three nodes were paused for 66 s: before the
call, while it was being audited, and during the snapshot. Only the second failed, with a bare 408.
Saving the audit event had a deadline of 60 s by the clock, which the pause used up, and an
`IOException` caused by a timeout comes out of the HTTP server as 408 with no body. The deadline
protected nothing, since a backup waits for the same disks without one, so it is gone.

## Set-aside backups

A repair set aside a backup that had expired, and the next prune deleted it. Only reporting that
would still lose the last copy of some rows. Only extending it would break the expiry that signed
certificates give. It is extended, and scrubbed before the old expiry.
