# Barrier or lease

A store must know every acknowledged erasure before it judges a request. It can ask each time (a
[barrier](barrier.md)), or be promised that nothing is acknowledged without it for a while (a lease). A payments store
also wants to go on writing while the whole authority is away, which a barrier cannot give.

All three designs are built behind one gate, and were measured on virtual machines about 3 ms apart, at 5,000 writes/s
with 5 s leases. Each figure is one run of 20 s; `measurements/features.md` has the set-up.

| | Barrier | Lease for outages | Lease always |
|---|---|---|---|
| Write p50 / p99, ms | 7.7 / 14.7 | 6.9 / 14.1 | 2.2 / 6.3 |
| Read p99, ms | 10.1 | 9.4 | 5.2 |
| Servers' CPU, cores | 4.0 | 4.0 | 3.8 |
| Acknowledgement p99, ms | 12 | 18 | 21 |
| The same with a store dead for 8 s | 12 ms | 5.8 s | 5.8 s |
| Longest write with the authority paused for 5 s | 5.0 s | 198 ms | 156 ms |
| One store 40 ms from the authority: its write p99 / everyone's acknowledgement p99, ms | 60 / 27 | 60 / 76 | 7 / 103 |
| Frozen clock: the erased subject's write | 503 after 11 s | 200 | 200 |

For the last row the store was stopped with SIGSTOP and cut off from the authority, and the subject was erased. With a
lease the acknowledgement took 4.2 to 4.4 s. The store was then continued with its monotonic clock set back by the length
of the stop, through a preloaded `clock_gettime`, and sent a write. `FrozenClockTest` shows the same in the simulation.

- **The guess that a lease saves CPU was wrong** at this rate: 4%, all of it on the authority. Batching had already made
  barriers cheap beside the requests themselves.
- **Distance is not saved but moved.** A far holder must report each fence before the acknowledgement, so its round trips
  are paid by every erasure instead of by its own writes.
- A first attempt ran all 17 JVMs and the bench on one 8-core machine. The servers alone took 4 to 8 cores there, and write
  p99 in the steady run was 136 to 153 ms in every mode, which compared nothing.

## Decision

The barrier is the default, because it alone is right whatever a clock does, and no saving in latency would change that.
A store's owner may choose either lease. One holder's death delays every store's acknowledgements, so the choice is not
private to that store.

## Leases with no leader

Leases granted by the Raft leader would have to be carried over or waited out at each election, and would put the leader
on a path that the barrier keeps it off. Instead each authority node vouches for itself:

- A passed barrier round is the lease. It runs from when the round was sent (`HeldLease`), so delay only shortens it.
- Each authority node remembers which position it showed each holder, and when (`Leases`). It vouches for a fence once
  every holder has reported it, or has had no answer without it for 1.12 leases.
- A lease rests on one majority's answers, and an acknowledgement on another's word. The node that they share holds the
  acknowledgement back until that lease is informed or over.
- Grants are not saved. A node that starts assumes that it has just given every holder a full lease.

## Open

The modes were compared at 5,000 writes/s only, and the blackout was `lease-blackout.json`'s, not the one at 200,000/s.

## Changing a lease while the store serves

Choosing a lease meant editing a topology, running `init`, copying bundles and restarting every node of the store. Nobody does that to a payments store during an incident, so `store lease` now does it in one call.

| Option | Why not, or why |
|---|---|
| Each copy restarts itself with the new terms. | It reuses the start's record of the lease, but costs a takeover for each shard. |
| The order rides the directives, and the node just starts to claim. | An authority node forgets its grants when it restarts, and assumes only the leases that starts have recorded. It would acknowledge an erasure that a holder lacks. |
| **The same, but the state first records the lease for every copy.** | Chosen. Copies that join later get the record too. |

The record is a change of its own, which is witnessed before the order is sent. With one change, a node could hold a lease that an authority on slightly older disks knew nothing of.

A round that left before the order claimed nothing, so the lease begins with the next round. Ending or shortening a lease drops it at once. The node goes on reporting each fence promptly, because the authority still counts its last grant.

`LeaseOrdersTest` changes leases at random under the simulation's faults. It passed at its first run, so it has found nothing; the two mutants are caught by scripted tests.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

A lease slows acknowledgements. A dead node delays them once, by up to 1.12 × (the lease + 0.5 s). Only the answers that show the new erasure wait. A node stops renewing its lease if its store is 2 s behind, or if it has had no answer for 2 s. It then closes, so that it does not go on delaying others.

The agent in charge writes a heartbeat to the store, and only its `/readyz` answers 200. The other takes over once the heartbeat has stopped for three tenths of the lease. An agent that has been replaced stands by in its turn. Keep the lease at 5 s or more. No query then fails during a takeover, though erasures and refusals wait about 2 s.

Once `store lease` has been used on a store, the files no longer count.
