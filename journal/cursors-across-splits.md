# What apps hold across a split

## The problem

[A split](splitting.md) changes what a shard's number means. Apps hold three things that depend on it: positions in a shard, ids of jobs, and requests that are under way.
The cluster's files and the authority's backups hold the old number of shards too. None of these fails loudly by itself. A scan of shards 0 to n - 1 just returns half of the rows.

## Scans

| Option | Verdict |
|---|---|
| The node puts its modulus in each cursor | It lost on paper. It catches a split in the middle of a shard, but not one between two shards, where the cursor is empty. An append log's cursor is also a bare offset that apps make up. |
| The client keeps the old shard numbers for life, and reads both halves for each | It lost on paper. An app that follows an append log passes its last offset as the cursor. After the cut the halves' offsets differ, so one offset would skip rows of the other half. |
| A call that names no modulus means the first layout, in every client | It lost for Java. An app that counts the shards and scans each would be refused for ever after, though it is right whenever it starts after the split. |
| Each call names the modulus, and the node refuses any other | Chosen. |

Over HTTP a split store refuses a scan that names none, since the node cannot know when its caller counted the shards. The Java client can: it remembers the first count that it gave.
A new call scans the whole store. Its cursor lists what is left as residue, modulus and position, and a position passes unchanged to both halves, because a child begins as its parent's files.

The node checks after the query has run. A split between routing and reading hides the child's rows from the parent, which would then say that a subject has none.
A new client made from `cluster.json` starts with the first layout, so `shards()` waits once for the shard map.

## Acks

A job's id comes from its offset and epoch, which both halves share. After the cleaning, a half that lacks a job cannot tell whether it was finished or is the other's.
It would answer 200, and the other half would hand the job out again.

| Option | Verdict |
|---|---|
| Clients send the ack to the subject's shard | It is not enough. The HTTP call has no subject, and a client's table can be behind. |
| Answer 421 for an old id | It lost on paper. The id would go back and forth between two nodes that each cannot tell. |
| The node passes an old id on to the other halves | Chosen. It costs a call for each other half, only for jobs from before the cut, and needs all of them to serve. |

The Java workers know each job's subject. They name the modulus, and so skip that cost.

## The number of shards in files

The files keep the first number. A store's node count and first places are worked out from it, and a deployment's files cannot all be rewritten at once.
Only the registry has the splits. A raise or a new replica names the first layout, and the state spreads it over the children.

A recovery repeats each split that a copy remembers, and only then the moves. The order in which they happened is lost. So once any shard has moved, each child's own newest state says where it is.
That can name a disk as written off on a node where the child never was. A replica's word alone splits nothing, since a false "cleaning" would make the primary drop half of its rows.

## What we had wrong

- We thought that a child could inherit its parent's table of senders as it was. But each copy takes its snapshot some time after the cut, when the parent has stored later ids.
  A resent write would then count as overtaken. Renumbering in the client could not keep a subject's writes in order, so the node files senders under a name for each half.
- The Python library divided by a child's modulus of 0. Both it and the TypeScript one would have taken jobs from the old shards for ever, since nothing failed to make them read the table again.
- A recovery rebuilt each shard's state field by field, and would have dropped the modulus and the cut.
- `Workers` gave each shard its part of the concurrency once. After a split both halves kept the whole shard's part, so twice as many jobs ran at once.

## What was run

`SplitFromOutsideTest` holds cursors, job ids and a backup of the authority across splits of four kinds of store. Three runs by hand also lost the authority in the middle of a split under writes, and restored a backup from before it.
Two were while cutting, before the child of the store with three copies had a primary, and one was while cleaning. In two of them every store node was killed too. Each split then ended by itself, and no confirmed row was missing.
None of the three struck between the doubling and the cut.
