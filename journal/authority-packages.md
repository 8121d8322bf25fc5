# The authority's packages

## The problem

The authority was arranged by layer. `state` had 68 files, `service` 41 and `api` 37, and their names said nothing of what a file was for. Moves were spread over five packages.

## What was done

Each feature has a package for its rules and its part of the replicated state, and an `api` package below it for its routes and services. `state` keeps the machine that puts the ledgers together (13 files), `service`
what commits changes (28), and `api` what all routes share (3). The move was one commit, with no change of behaviour and no renamed class, so the mutants, which name classes and not packages, all still applied.

A small program on the compiler's tree API made the move. It resolved every reference, added the imports, and widened only the declarations that another package now uses. The result compiled at once, and drew one warning from Error Prone.

| Option | Why not, or why |
|---|---|
| One package for a feature, routes included | Routes need `View` and `Controls`, which need every feature's ledger. Such packages can never be free of cycles. |
| A package for the rules, and one for the routes | Chosen. The routes sit above `service`, and the ledgers can come to sit below `state`. |
| A module `server/raft` | Put off. `replication` already uses no other package of the authority, and `ModuleBoundariesTest` keeps Ratis inside it. |

## What it cost

414 declarations that were private to their package became public. That is the price of splitting packages whose classes all reached into each other, and it shows where the features' interfaces are too wide.

## What is left

The cycles are still there, and `ModuleBoundariesTest` does not yet forbid them. `jdeps` showed these between classes before the move:

- One of 54 classes, through `FenceState`, `View`, `ControlLedger`, `RequestDesk` and nearly every ledger. The ledgers use `FenceState` and `ControlLedger`, which own them. `Events`, `ControlRecords` and whatever the ledgers need of those two must go into a package below the features.
- `Calls` with the views of erasures, holds and batches.
- Others lie within one package, and do no harm.

`Findings` and `ShardRecovery` are the only parts of a recovery that lie outside `recovery`.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

The authority has a package for each feature, most with their routes in an `api` package below it. `service` commits each change, or *command*, `replication` runs Raft, and `state` applies it.

| Topic | Packages |
|---|---|
| Erasing | `requests`, `fences`, `progress`, `barriers` |
| Stores | `stores`, `placement`, `hosting` |
| Reporting | `audit`, `proof`, `export`, `webhooks`, `health` |
| The authority itself | `members`, `access`, `upgrade`, `witness`, `archive`, `recovery` |

The **member list** is in the fence state, and changes by one member at a time. Both groups follow it (`Seating`), and a joining node has no vote until the list counts it. Barriers, acknowledgements and start-up polls count by it, and begin again if they learn of a newer one. A leader hands over when it is stopped cleanly or removed, when most members cannot call it (`Contact`), or when its disk is slower than theirs (`LeaderPace`).

| Setting | Value |
|---|---|
| Election timeout | 300 to 600 ms. The member with the best log stands at once if a majority has no leader, finds its port closed, or has not heard it for 500 ms (`SnapElection`). |
| Commands | Up to 12 MiB each, and 4,096 or 64 MiB in flight for each node and group. One that is not committed in 5 s fails, and may still take effect. |
| Erasures in flight | About 4,000 subjects a node. Other changes pass those that wait. |
| Reads | Confirmed by the leader and a majority, with no lease or clock |
| Snapshots | One every 50,000 commands or 64 MiB, and one whenever the commands since the last took half a second to apply. Two are kept, with the log of the last whole interval. |
| Sending a snapshot | The leader keeps the log meanwhile, up to twice the snapshot's size or 1 GiB. A node that receives more slowly than the log grows cannot catch up. |
| A silent follower | It is dialled afresh after 3 to 6 s, or later during a snapshot. |
| A failed write, sync or apply | The process exits with status 70. |
