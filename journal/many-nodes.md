# A thousand nodes: pacing, a hedge or a relay

Relays have since been [deleted](one-barrier-for-a-node.md#relays-are-gone).

## The problem

Every authority node answered every barrier, and the feasibility study saw two cores saturate near 110,000 a second. A
thousand busy nodes may ask for 500,000. Reading the code showed three more costs of erasures times nodes, which were
removed before the first large run, so their shares are not known:

| Was | Is |
|---|---|
| Each erasure sent a notice to every node, which then asked all five members | Only the owning shards and lease holders are told |
| Every node synced its fence log for each erasure | A shard takes other shards' fences with its next own one, or after 2 s |
| Every node sent a receipt each 5 s for erasures that were not its own | It waits 0.2 s for each shard of its store, and at least 5 s |

The last made a healthy store look `behind`, so a shard's backlog now leaves out the other shards' erasures.

## The options

1,000 store nodes on 35 virtual machines of 8 cores, five authority machines, TLS, 3,000 erasures a minute. One run of 40 s
each, on one build and one cluster, whose store nodes were restarted between the options. A percentile is the worst of ten
load machines'. No run had a violation.

| Option | Writes/s | Write p50 / p99, ms | Acknowledged p99, ms | Complete p99, ms | Busiest authority node, cores | Its tunnel, cores |
|---|--:|--:|--:|--:|--:|--:|
| A majority with a hedge, 2 ms apart | 50,000 | 45 / 192 | 370 | 1,618 | 3.6 | 0.99 |
| | 200,000 | 100 / 723 | 323 | 972 | 3.8 | 1.00 |
| The same, paced to 20 ms apart | 50,000 | 47 / 110 | 552 | 1,272 | 3.2 | 0.99 |
| | 200,000 | 65 / 279 | 1,283 | 2,507 | 3.5 | 0.99 |
| **A relay on each machine** | 50,000 | 11 / 72 | 83 | 514 | 2.6 | 0.75 |
| | 200,000 | 16 / 50 | 70 | 239 | 2.2 | 0.77 |

The machines' network is a tunnel that stopped at one core, and without relays that gave out before the authority's CPU
did. So the table compares how many packets each option sends; on a real network the first two would do better.

- **Pacing cannot help where each barrier serves one write.** At 50 writes/s a node, rounds are 20 ms apart already. It
  shortened the writes' tail, and acknowledgements got worse, because Raft shares the saturated path.
- **The hedge feeds congestion.** Once answers are late, every round goes to all five members.
- **The relay was chosen.** With 190 nodes at 2M writes/s it left write p99 alone (57 against 59 ms), and cut acknowledgement
  p99 from 120 to 58 ms. So it is the default above 64 store nodes. That threshold is a guess between 19 and 190.

## The relay's design

- **It is a store node, not a new process.** A node already has a barrier and the fences, so relaying is a read through its
  gate: wait for the next round, and answer from the local log. On its own host it shares its users' secrets and fate.
- **It answers for a majority.** Relaying each member's answer would have left `Barrier` untouched, but a node would still
  have sent three messages a round.
- **A barrier also tells a process that it has been replaced,** and a relay cannot know that for others. Sending it all the
  incarnations would grow with the nodes. Instead replies carry one number, the roster, which rises with any start,
  retirement or recovery. A node that sees a higher one than the authority has shown it asks the authority.
- **Lease holders stay direct,** because each member must remember what it told them.
- The mutant that ignores the roster survived the simulation, probably because a node asks the authority twice a second
  anyway. `RelayRouteTest` catches it. `RelayTest` freezes and kills a real relay.

## Several load machines

Each machine checking a random part of the subjects would have had to scan all 430M rows, and its workers would have
consumed the others' jobs. A slice is therefore the subjects of one residue of the shard hash. The price is that a client
talks to a tenth of the shards, with fuller batches than one that talks to all; that case was not measured.

## Wrong guesses at 2M writes/s

- **That the tail was the network.** Write p99 was 27 to 57 ms, and followed each load machine's speed. The client deals
  its connections to threads in turn, so with ten slices and two threads every busy connection fell to the same thread. With
  that mended and three threads, the middle machine's p99 fell from 43 to 29 ms. That mend was in the bench; a channel
  now takes its thread at first use, which spares every app.
- **That the generator could outlast a dead machine on its default heap.** As the nodes returned it sent 7.7 s late, most
  likely collecting garbage among its retries. With 12 GiB, six collector threads and the three network threads, 19 ms.

## Open

- Nodes that have just restarted answer slowly while their clients' retries arrive: write p99 3.2 s in that unit.

The units with a far worse tail than the rest are traced in `tail-across-machines.md`.
