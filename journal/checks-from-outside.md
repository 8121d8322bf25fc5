# Checks from outside

The testers of 0.4.0 found nearly all its losses where two features met. The project's own random tests had missed them: the simulation
has stand-ins for engines and backups, and PostgreSQL's model test shares the connector's view. So three [checks](../docs/testing.md#checks-from-outside)
use only the command line, HTTP and SQL. They are in Python and share no code with the product, so that they run unchanged on an older release.

The two for PostgreSQL come from an independent tester's scripts. A developer who has not worked on the connector's fixes brought them into the project, and
added the tables of profiles, tickets, carts and the chats' log, the stale saves, the mistakes and the two open transactions. That developer also wrote `procedures`.

## What they find in 0.4.0

Their author had read the reports of these bugs. So this shows that the checks can see such bugs, and not that they would have found them unaided.
No step is aimed at one bug, and the seed chooses the order. The ids were matched by the steps and the nodes' logs.

| Check and seed | What it saw | Bug |
|---|---|---|
| `procedures` 2 | After a split and a move with no write since, a clean restart leaves the node out. | reshape-14 |
| `procedures` 16 | A blob is damaged, the store is split, and the log can no longer mend it. | reshape-2 |
| `procedures` 13 | A node that has lost its data takes the damaged one of two backups, and reads give 500. | storage-5 |
| `procedures` 8 and 9 | An alert stands for good after a drain and a restore of the authority. | Probably reshape-13 |
| `marked_values` 5 | Erased values are in the chats' log and in tickets after the sweeps, and in profiles and orders after the stale writes. | pgapp-2, 11, 9 and 10 |
| `twin` 7 | A save waits for another transaction, and a row with a dangling foreign key commits. | pgapp-20 and 21 |

## What they found in the fixes

`twin` found twin-1, which 0.4.0 has too. Seeds 1 to 60 of `procedures` found no bug in the product. They found three mistakes in the check itself:

- It raised a store with two shards on one node to three copies, which is refused.
- It expected an only copy to start with damage in its newest log segment. The copy stays out until `accept-loss`, which then lost no row.
- It did not repeat a drain that was answered with "Ask again".

## What they leave out

`procedures` has one store and at most one replica, no TLS, no archive, no cut link and no total loss. It takes no job from a queue and runs no search.
Damage finds nothing to strike in a compressed file. The checks of PostgreSQL have one schema, whose keys' timing is drawn, and no reopening, restore or failover.
