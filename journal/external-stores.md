# External stores: one agent, and a mirror of the fences

## The problem

A built-in store's requests pass through its node, so the node's fences are the store's. Clients reach a database
directly, so there are two copies, and the node's is always the newer. Three things in the protocol assumed one copy: the
position that a lease holder reports, the lease itself, and the drain before a sweep.

## Reporting less than the node holds

A barrier request's position does two jobs: it says which fences to send, and it releases acknowledgements. Sending the
installed position would have fetched the same fences again for as long as the database was slow. So the request keeps its
position, and its lease claim gains `uninstalled`, which the authority subtracts.

`Mirror` hands a lease on in the same task that installs the fences held when the task was made. Granting only when the
installed position equals the node's would starve the lease under a steady stream of erasures.

The engine is given a supplier of the time left, not a duration. It reads its own clock first and asks second, so a pause
or a late statement can only shorten the lease.

## Never reconnecting

A connection that comes back may lead to a restored database. Telling that apart on every reconnect is easy to get wrong
for each new store, so one incarnation has one set of connections, and losing any starts the next. The existing quarantine
does the rest. The price is that a harmless restart delays acknowledgements by one lease.

That leaves a restore beneath live connections. `RewindGuard` covers it with a serial number that each transaction reads.
Comparing the progress itself would miss a restore to a point between a sweep and its receipt.

## Refusals recorded by the store

They keep an id that the store chose, and go through the node's spool, so that shipping one twice stores it once. A SQL
client can write under a subject that is no valid id, and the audit log rejects a whole batch for one of those, which would
have blocked the spool for good. The agent escapes such ids. This was found by reading the audit log's checks.

## Stopping

The agent was stopped by an interrupt alone. One got SIGTERM just as its Redis went away, lost the interrupt, ran on for
minutes, and claimed the next server on that port. It now has a flag as well.

## Left out

External engines are not in the seeded simulation. `MirrorTest` scripts the three orderings, and the fault run uses a real
server.
