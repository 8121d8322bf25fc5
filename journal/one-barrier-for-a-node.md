# One barrier for a node

## The problem

With 405 shards on 40 machines a barrier took 34 ms, on a network of 2. The members were the busiest machines, and [each copy sent them its own rounds](three-zones.md), one for the gate and one for the mark.
Late rounds were hedged and repeated, so a member that fell behind was sent more.

[Sharing the connection](one-participant.md#rounds-stay-with-the-copy) had been thought enough. It saved system calls only when two copies sent in one turn of a thread, and it set no bound.

The floor is one message from each node for each round trip, and about a microsecond for each copy's standing and mark.

## The options

| Option | Verdict |
|---|---|
| One `Barrier` for the node, whose copies trust a count of all starts, as relays did | A member would look at no copy that has no mark. But half of all rounds carry marks, and standing, leases and shard states would each need a second way to arrive. |
| A list of whole requests in one message | It bounds the messages, but the member still reads the fences and builds an answer for each copy. That was half of its time in a profile. |
| **One common request, and a small part for each copy** (`NodeRounds`, `Barriers.answerEach`) | Chosen. Merging the two parts gives exactly the old request or answer. So `Barrier`, its models and the simulation are unchanged, and a test compares both ways. |

- A copy's part has its incarnation, round, shard version and marks. The member still checks each copy's standing. One that is turned away, or may hold a lease, gets a whole answer of its own.
- Answers name a *seat*, which no second incarnation is given. A shard's number would not do, since each incarnation counts its rounds from 1.
- A round leaves 0.5 ms after the last, and 0.5 ms later for each that is unanswered, up to 8 ms. A copy's later request replaces its waiting one, which also absorbs hedges.
  One round at a time would be simpler, but would add half a round trip to each write, and need a rule for lost rounds.
- The notices of one sync of the marks leave as one message.
- A node with one copy, a hub, an agent, and any node below level 6 send what they always did.

## What it gained

These are counts from one run of each build, with 200 shards on 3 nodes and 3,000 writes a second, on eight cores that had other work. The second build also had [the journal](one-sync-for-a-node.md), which no member sees.

| A member, each second | Before | After |
|---|--:|--:|
| CPU of the network thread | 134 to 139 ms | 38 to 42 ms |
| Its turns on a core | 1,170 to 1,230 | 250 to 340 |

The second run's nodes were shorter of cores, which also makes rounds larger, so this overstates the gain.
On a quiet machine, with 400 shards and 20,000 writes a second, a round took up to 1 ms typically, 5 ms for nine in ten, and 25 ms for 99 in 100.

The same profile showed that each copy hashed a block of the fence log for every answer that ended before its own head. `FenceFiles` now keeps the last heads.

## Relays are gone

A relay merged the barriers of a host's processes. [It was measured](many-nodes.md) with one copy in each process. With 1,000 processes it cut a write's median from 100 ms to 16, and with 190 it left the writes alone.
The target now needs about 80, since a node holds many shards and so may a replica's.

Relays also suited marks badly. Each waiting request was sent again in every round and cost each member two HMACs, a sync could be learnt of only by asking again, and after 25 ms every node went to all the members at once.
**No run compared the two after this change.** A cluster of several hundred processes with one copy each will load its members more than under 0.5.0. Its way on is to move its shards onto fewer nodes.

`relay` is ignored in `node.json` and in a topology. A node of 0.5.0 whose relay has been upgraded gets no answer there, and asks the members, as it does for a dead relay. The members' count of starts (the roster) served only relays, and went too.

## Not done

- Each copy still runs its own `Barrier` on each answer. That is a quarter of the time of a crowded node's network threads.
- The simulation has one copy in each process, so it does not run `NodeRounds`. System tests of nodes with several shards do.
