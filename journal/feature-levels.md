# Upgrading while the cluster serves

## The problem

Every upgrade was an outage, and nothing stopped an operator from avoiding it. In a trial on three hosts, one host was upgraded in a cluster of
0.2.0. Its nodes joined as `serving`. The next erasure went through the new authority node, which wrote it in its own newest format. Both old members
halted with `The fence group cannot apply a command`, and all writes stopped.

Two things were missing. A release always wrote its newest format, and no node knew what any other ran.

## The design

The authority keeps one **feature level**, as Kafka's controller keeps a metadata version. A release has a range of levels.

| Part | Choice |
|---|---|
| The number | It is the fence group's format. Releases 0.1.0 to 0.3.0 had formats 1 to 3, so 0.4.0 is level 4 and there is one number to learn. |
| The first level | A proposer that finds none writes its own newest format, and applying that command sets the level. |
| New fields | They carry a `since_level` option in the `.proto` file. The proposer refuses them below that level, and `FenceState` strips them before it applies a command. |
| Who runs what | Each copy's `Start` commits its release. A raise is refused in the state machine unless every copy's last start can run at it. |
| Processes that commit no start | Authority nodes and standby agents call `Levels/Meet` every 2 s, like every process. The route checks what it heard in the last 10 s. |
| Going back by mistake | Each node saves the level, and refuses to start below it before it opens any data. |

## Options that lost

These were reasoned about and not built, so they have no numbers.

**A separate command in which each process announces its release.** It would cover standbys too. But a store node must listen without the authority,
for repairs and recoveries, so its start cannot wait for that command. A node that had gone back to the old release could then serve while the raise still
counted its newer announcement. A late announcement from a dead process had the same effect. `Start` already has both protections: nothing is served before it,
and it names the incarnation that it replaces.

**One record for each node.** A node's copies start one by one. A late start of one copy from a dead, newer process would then speak for a node whose other
copy runs the old release. So the record is per copy, and a node counts as its oldest.

**Checking new fields only where they are proposed.** Protobuf keeps unknown fields. An old authority node would pass a newer node's receipt into the log whole.
New members would act on the field and old ones would not, and their states would differ in silence. Stripping at apply makes that impossible. Both walks use
reflection, and run only while the cluster's level is below the release's newest.

**Raising the level by itself once all nodes have the release.** Restarting the last node would then end the chance to go back, at the moment when a bad release
is most likely to show itself.

**A header that names the release.** Release 0.3.0 ignores headers that it does not know. A new node could refuse old callers, but old nodes would still take its calls,
and it is a forwarded `Commit` that halts them. The frames transport has no headers either.

## Keeping 0.3.0 out

A node now shows `Node TOKEN RELEASE OLDEST NEWEST` in place of `Bearer TOKEN`. Release 0.3.0 finds no token in that, so it refuses every call of a new node
with no help from us. New nodes refuse a node's token in the old form, and name the caller.

The Raft ports needed no change. A member takes no part in Raft until its start-up poll is answered, and polls between the two releases fail both ways.

A new node among old ones waits and does not exit. An operator who goes from host to host then gets a working cluster after the last host, with no further step.

## What the work turned up

**A clean stop did not hand over.** The manual said that it did, and the code for it existed and was tested without servers. But the node closed its ports before its
copies, and followers answer on those ports. In a real run the stopping primary never logged `Asking ledger-1 to lead`. A follower claimed the shard 29 ms after it saw
the connection close, as after a crash, and the writes under way had to be sent again. The hand-over now comes first, for all of a node's shards at once. `CleanStopTest` pins that order.
Its first form only looked for the request in the log, and its mutant survived: with its ports closed, a primary can still ask, if it has not yet seen the followers go.

**A result that came after a node had stopped its HTTP server spun for ever.** A test on a loaded machine wrote 448 MB of log in eight minutes. `Problems.answer` threw on the
recycled response, and Javalin handed that exception back to it.

## The proof

The product has no switch that changes its level. `testing/upgrade/run` copies the checkout, raises `Levels.NEWEST`, adds one command of the new level, and builds that.
A second copy also drops the old level. With those and a real 0.3.0, `UpgradeCheck` shows:

- Twelve restarts under a steady writer, two of them back to the older build, with every write accepted once and an erasure completed after each.
- The new command gets a 409 until the raise, even when every node has the release, and then works.
- Nodes that are too old or too new exit with their names, both with a saved level and with an empty disk.
- A new authority node and store node in a cluster of 0.3.0 wait and say why, while the old nodes go on erasing.

## Left open

- Nothing fails if a developer forgets `since_level`. Once 0.4.0 is released, compare the commands' descriptors with that release's.
- The authority's leader does not hand over. Its stop costs erasures one election.
- A recovery does not ask the stores for their level, so an old backup brings an old one back until `cenotaph upgrade` runs again.
