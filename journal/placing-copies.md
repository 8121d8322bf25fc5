# Placing copies on hosts, and raising a store to three

## Four shards do not fit on three hosts

A store has as many nodes as shards, and shard K is on nodes K, K+1 and K+2, counted round. I assumed that dealing the nodes onto
the hosts in turn would keep a shard's copies apart. It does so only when the number of nodes is a multiple of three. With four
shards on four nodes, every two nodes share a shard, so they need four hosts; five need five. The same holds for zones, and
three zones is the usual case.

| Option | Why not, or why |
|---|---|
| Refuse, and ask for a number of nodes | The commonest deployment, four shards in three zones, would fail at its first command. |
| Keep the nodes, and put two copies in a zone | The loss of that zone stops the shard, although three zones were given. |
| Let `init` place each copy freely | Every node, the authority and the bench derive a shard's nodes from two numbers. They would all need a table. |
| **Add up to two nodes** | Chosen. A multiple of three always fits, and so does two more than the shards, where no shard goes round. |

`init` tries the usual number, those two, and a node for each copy, and takes the first that gives the widest spread over
zones. It prints the number, and a number in the file is never changed. The last choice is for raising a store whose shards
all sit on one host: its first copies cannot move, so no two of their nodes may share a shard.

The search is depth-first, least loaded host first, and gives up after 20,000 tries, since showing that there is no answer
can take exponential time. `HostChooserTest` runs it for 3 to 9 hosts, up to four zones and up to 16 shards. A copy that
first leads its shard counts twice towards a host's load. Otherwise three hosts would stay equally loaded, and the first would
get every primary.

A node that has data is never moved by the search. Dropping a host from the file is an error until its nodes are named on another.

## cluster.json gains no field

The released client refuses a file with an unknown field. The first plan left `copies` out only for stores with one copy. But
then raising `ledger` would shut a released app out of `search` too, as soon as it read the new file.

| Option | Why not, or why |
|---|---|
| Apps keep their old file | On one machine they read the cluster's own, and elsewhere they are told to take the new one whenever a store is added. |
| A second file with the copies | Whoever copies `cluster.json` alone, as the manual says, gets a wrong layout with no error. |
| Derive the copies from the number of nodes | Four shards on four nodes may have one copy or three. |
| **List a replicating node's address under `raft`** | Chosen. The field exists, is empty on a released store node, and the released client never reads it. |

`testing/compatibility/run` has the released client use a cluster that has such a store.

## The order of a raise

`store copies` writes the new nodes' folders, tells the authority, rewrites the other files, and starts the nodes. `store add`
writes every file first, which is harmless for a store that nobody uses yet. Here it would leave a serving node, after a
refusal and a restart, with copies that the authority does not know. The price is that the authority may know tokens that
`cluster.json` does not, so a second attempt reads them back from the new nodes' folders.
