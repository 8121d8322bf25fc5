# Barrier or lease

A store must know every acknowledged erasure before it judges a request. It can ask each time (a
[barrier](barrier.md)), or be promised that nothing is acknowledged without it for a while (a lease). A payments store
also wants to go on writing while the whole authority is away, which a barrier cannot give.

All three designs are built behind one gate. **Their latency and CPU have not been compared:** the only machine to hand
had a load average above 130. The first row below is a result of `FrozenClockTest`; the others follow from the code.

| | Barrier | Lease for outages | Lease always |
|---|---|---|---|
| Frozen clock on a store that is cut off | Declines the erased subject's write | Accepts it | Accepts it |
| A request waits for | A round trip | A round trip, or about 150 ms when an outage begins | Nothing |
| Acknowledgement with a dead store, 5 s lease | Not delayed | Up to 6.2 s, once | Up to 6.2 s, once |
| Authority away for 5 s | Writes wait | Writes go on | Writes go on |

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

What a lease saves in latency and CPU, and what a barrier costs with 40 ms to the authority. The
[workloads](../docs/leases.md#comparing-the-modes) for the first exist; the second needs a delay on the network too.
