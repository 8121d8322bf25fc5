# Topology as replicated state

## The problem

A cluster's shape lived in its files. In a trial on five hosts, a store node was moved to a new address. It then claimed that its healthy peers did not answer,
because they kept calling its old address. Restarting both cured that, with pauses of 4.6 s. An app in Python had to read addresses from a file, since
`/v1/shards` gave only names. And a Java client had to be given every authority node.

Reading the code showed that less was missing than we had assumed. The registry already stored each copy's place, and the shard map already reached every node and client.
But an address in a file always won over the authority's, and ownership was a formula of one number.

## Addresses

A node's `Start` now carries its address. That command is a compare-and-set on the incarnation, so a late start of a dead process cannot move a node back, and the
address that stands is always that of the process which may serve.

| Option | Why it lost |
|---|---|
| An operator's command that sets a node's address | It is a second step that can be forgotten, or can disagree with where the node listens. |
| The authority notes where a node's connection came from | That gives neither the ports nor the name on the certificate. |
| The authority's address always wins | A client that reaches a node through a proxy would be sent past it. The client has always allowed for that. |

So an address has a version, which is 0 until the node first moves. A caller keeps its own file's address while the version is 0.

The first draft gave 0 to any first address. That is wrong after a recovery which has lost the move: a client with an old file would go back to the old address, and a running client
would keep a higher version that is stale. Now every first address after a recovery counts as a move. A first address that differs from the authority's own file counts too.

A node's token can now point its callers somewhere else. Under TLS they accept only a certificate of the cluster's CA for that host. Without TLS the authority accepts only loopback.

## The shard table

A table has a version and one row for each shard: residue, modulus and nodes. The registry stores the moduli, and a store from an earlier release opens with its formula's.

The residue is always the shard's number. Shard r of n will keep r of 2n, and its child will be r + n, so no shard is ever renumbered, and folders and receipts keep their names.
A store splits shard by shard, so a table can mix n and 2n, with 0 for a child that owns nothing yet. `ShardMap` keeps that as the set of shards that have yet to split.
Every such set gives each subject exactly one owner, and a look-up costs what it did.

Fixed buckets, dealt out to shards, lost on paper. Today's stores have any number of shards, so no one number of buckets reproduces every store's `CRC-32 mod n`.

The table's version is not stored. It is the revision at which the newest copy was registered, which is the same on a member that replays an old log as on one that loads a snapshot.
A change that registers no copy must add a stamp of its own, as [moves](moving-copies.md) now do with `placed_in`.

## What still goes by files

- A node's list of authority nodes, which its majorities depend on. That belongs with changes of membership.
- A store node's own shards and their number (`Layout.shardsOf`, `Identity.owns`). The authority refuses a node whose number differs from its own.
- A recovery, which runs when the replicated state is in doubt.

A [split](splitting.md) makes a table with mixed moduli.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

A client goes by the address in its own file until a node has moved, and by the authority's from then on.

These still go by files, so copy the new bundles to their hosts when it suits you:

| What | Reads |
|---|---|
| `cenotaph recover` | The store nodes' addresses in that authority node's `node.json` |
| `cenotaph restore` on a replica | Its primary's addresses in the replica's `node.json` |
| An app's calls to an external store's agent | The agent's address when the app first used the store |

`cenotaph status` lists the nodes in its `cluster.json`, and `cenotaph nodes` those that the authority knows.
