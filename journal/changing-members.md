# Changing the authority's members

## The problem

Tombstones last for ever, so a cluster must outlive its machines. But the members were fixed in each node's `node.json`, and nine places counted a majority from that file.

Raft can change its members. That was the small part. A barrier asks any majority and no leader, so Raft's own rules do not protect it. Take a store node that was cut off while
A, B and C became C, D and E. It still asks A and B, and neither has heard of the newest erasure. The same goes for a node that acknowledges by an old list, a lease that the old members granted,
and a start-up gate that polls the members on an old disk.

## The options

These were weighed by reasoning. Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Where does the list live? | In Ratis's configuration | There are two groups, so two answers. A configuration counts before it is committed, and can be taken back. It has no tokens or HTTP addresses. |
| | In the fence state, with both groups following it | Chosen. It has a place in the order of erasures, which is what the proof needs. |
| How do two lists overlap? | Both majorities during a change, as in joint consensus | Every counter of majorities would get a second mode, and the barrier would cost more meanwhile. |
| | One member at a time | Chosen. Majorities of two lists in a row overlap by themselves, so nobody needs to know that a change is under way. |
| When does a new node count? | From its announcement | Three of four would be needed while it copies a snapshot. With one member dead, that is an outage. |
| | Once it has caught up in both groups | Chosen. A leaving node likewise stops counting before Raft drops it. |
| A member's new address | Change it in place | Ratis accepts that and does nothing. Two machines could also answer under one name. |
| | A new name | Chosen. |
| What do files mean? | The first list, as version 0 | Files get rewritten, so two nodes could have different lists of the same version. |
| | Only where to start | Chosen. The first start commits the list as version 1. Each node pays one extra barrier round for that at its start. |

## The rules

`testing/models/membership.pml` has them, with five nodes, one erasure and one write. Taking any one away gives a counterexample.

| Rule | Without it |
|---|---|
| Two lists in a row differ by one member | Two of three and three of five need not overlap. |
| A majority of a list applies it before the next is made | Two lagging members of the first three pass a barrier, while the third and two newcomers acknowledge. |
| Leases that were running then end before the next is made | Three of five grant a lease, two of them are removed, and the other two members acknowledge. |
| A node acknowledges only what it has itself applied | A lagging node counts two of its three, when there are five. |
| A store takes any newer list that it hears of | The example above. |
| It then forgets the answers that it had | Two answers that were a minority of five become a majority of three. |
| A starting node does both too | A removed member on an old disk takes its floor from other removed members. |

| Complete search | States |
|---|---|
| From three members, 3 changes | 15,530,961 |
| From five members, 3 changes | 58,685,700 |
| From three, 2 changes and 2 restarts on empty disks | 10,292,139 |
| From five, the same | 44,045,268 |
| From three, and from five, 2 changes with a lease | 336,951 and 880,853 |

CI runs smaller bounds. The model takes Raft on trust, and also a start-up poll by the newest list or the one before. `startup.pml` still has a fixed membership, so only the simulation covers
votes and forgotten acknowledgements *during* a joint configuration.

## What we had wrong

**Acknowledgements never needed the node's own state.** A node forwarded an erasure, and counted its peers' answers. That is unsound once the list can change, since the node's list may be
any number of changes old. It now confirms nothing beyond what it has applied.

**One running member could clear the others.** A restarted member skipped the [witnesses](witnesses.md) if any peer was cleared. Suppose that A is cut off, B and C are replaced, and both come back on old disks.
All three then know of no change, and A has been serving all along. To them that is the supported case of one disk refilling two others. Only the store nodes can tell.
Now peers clear a member only if the rest are no majority, or if the peer was cleared after the member first asked it. The price is that two of three members which restart together
need most of the store nodes, as a start of the whole authority does. So does one that restarts while another is dead.

**A newcomer would have acknowledged with no witness.** Store nodes call only members, and a node that has been silent for a while counts as down. So a joining node takes no request, and waits
two seconds for the store nodes after it has become a member.

**`init` could have founded a second authority.** Three new, empty nodes in one file pass each other's gates. So `init` never changes the members, and a node enters the files only after the authority has accepted it.

## Ratis

| Trap | What we do |
|---|---|
| A server whose log leaves it out starts in a state that refuses both the pause of elections and our way of raising its term. The first ordinary append then starts its timer, whatever the gate says. | The port guard marks appends as `initializing` until the gate is open, and enforces the floor's term itself. |
| A server that stands while its log leaves it out closes itself. A newcomer replays just such configurations. | It stays paused until its log names it. |
| Newcomers are meant to start with no peers, which leads into the first trap. A group that lacks the server itself throws. | They start paused, with the members and themselves. |
| 3.3.1 saves the first configuration, and refuses to start with another. | That file is deleted at each start. |
| A newcomer that is silent for 1.8 s fails the change. | 30 s, and the leader tries again. |
| A leader that removes itself just closes, and the group waits for an election. | It hands over first. So does a leader that is stopped cleanly. |
| A voter refuses a candidate that its own log does not name. | The port guard [casts that vote itself](bugs/reports-5-sleeper-blocks-the-election.md). |

## Recovery

A backup may be older than every present member. So a recovery does not take the list from its sources. It takes the members from the recovering node's file, since those are the nodes that it has stopped,
and gives that list the new era's version. It refuses if any node that it surveys knows a member that the file lacks, or has seen one of the file's members removed. It also rewrites Ratis's saved configuration.

## Checks

The simulation's stand-in for Ratis now has joint consensus. `MembersTest` keeps changing the members under all the usual faults, and its removed members never stop. It also scripts each case above,
since random faults almost never keep a node asleep through four changes. `AuthorityMembersTest` does it on real processes, and over TLS.
In 1,500 seeds of the simulation 3,047 members were removed, up to ten in one seed, and no promise broke.

## Under load

One run, on a shared machine with a load average of 42 on 32 cores, so the times are only upper bounds. Two stores with three copies took 20,000 writes a second and 600 erasures a minute for 85 s.
The commands took the authority from three members to five, and then to three new ones, in 23 s. Each addition took 5 to 6 s, with the start of its JVM, and each removal 2 to 3 s.

| Measure | Result |
|---|---|
| Failed writes, retried writes, failed reads, takeovers | 0, 0, 0, 0 |
| Longest wait of a write | 73 ms |
| Write p99, acknowledgement p99 | 16 ms, 125 ms |
| Violations, in 3,840,224 events | 0 |

The bench's Java clients had only the first `cluster.json`. Its HTTP calls go by that file too, so for this run they were patched to read it again. The run was not repeated at 200,000 writes a second, or with a large snapshot.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

A change ends once any new node has caught up, half of the store nodes have witnessed it, and the longest lease has run out. Writes and erasures go on meanwhile.

A backup from before a change stays valid. A recovery takes the members from the recovering node's `node.json`, so give that host the newest bundle. It ends any change that was under way. If the surviving disks are from before a change, recover on a node that was already a member then.
