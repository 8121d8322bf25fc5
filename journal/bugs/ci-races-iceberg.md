# Races in Iceberg's checks

No run failed, before or after, so the races below were all found by reading. The runs had eight cores of a machine whose load was 130 to 360. Those in brackets ran under a small program that holds random threads still.

| Stage | Runs before | Runs after |
|---|--:|--:|
| The connector's tests | 1 | 3 (2) |
| Spark and PyIceberg | 0 | 3 (2) |
| Procedures beside a lake | 1 (1) | 8 (3) |
| The example | 2 | 12 (6) |
| The two mutants | 0 | 4 (1) |

| Where | Race | Now |
|---|---|---|
| `OtherStates` | A failed commit was told from a restore by 30 s and by an hour. | [No rule reads a clock.](iceberg-3-failed-commit-or-restore.md) |
| `EnginesCheck` | Spark appends during a round whose snapshots get no time. The deletion could take the manifest list that a slow append was about to read. It could also meet a lost commit that Spark had yet to clean up, and report a fault. | The appends still race every commit, but the deletion waits until they have ended. |
| `lake.py`, the search of every snapshot | The erasures could settle in one round while a second had been asked for. That one deletes the old seal's manifest list, which the search reads. | Commits are held back during the search. |
| `lake.py`, an append | The snapshot that PyIceberg had loaded could expire after its one second. | That counts as a lost race, as it did for reads. |
| The example | SeaweedFS's catalog can lose one of two commits, and only the order of the steps kept them apart. | It uses Iceberg's own catalog. |

`lake.py` now kills its servers between two commits. With the guard on, a catalog that dies in a commit leaves a state that the owners must answer for. A round can still be under way.

To see that races leave no such question, a Java writer appended without a pause during 21 rounds, with 40 ms between the catalog's write and its swap. That left 102 metadata files of lost commits, and 79 notes of the hubs'. Every table was then cleaned twice with no answer from its owners.

`store add` still gives a cold hub 7 s to load the tables. That sufficed in all of these runs.
