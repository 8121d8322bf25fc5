# lake-12: a failed commit, or a restore

A round on a restored catalog deleted files that the newer state needed. [The rule for other states](iceberg-2-files-that-others-need.md) had been patched three times, and these cases were left:

1. One commit was undone by a restore, and the restored line went on within 30 s. It was taken for a lost race, at once if it had no rows and after an hour otherwise.
2. `write.metadata.delete-after-commit.enabled` had removed the restored line's history. The newer state was then taken for an ancestor or a lost race.
3. The newer state had moved its metadata out of the table's folder, and no hub saw that.

## Why no rule about times can work

Take a state P and two commits on it, X and Y. In one history the catalog writes X's file, Y wins, and X fails. In another X lands, the catalog is restored to P, and Y lands.
The catalog and every file are the same in both, and the times can be too. So a hub must ask in both or delete in both, unless X's writer has left word.

## The rule now

A metadata file of the table that did not lead to the present state holds the deletion up if it needs a file that is due to go. It is passed over only on somebody's word:

- **Its writer's.** Java's writers delete the manifest list of a commit that failed. A hub leaves an empty file beside its own, once it has seen that the snapshot is not in the table. The state's parent is still judged by itself.
- **The owners'**, through `cenotaph.abandoned-until-ms`.

No clock is read, and the state's place in the history does not matter. That closes cases 1 and 2: see `commitsThatARestoreUndidAreKeptForGood`, whose five cases all lose files under the old rule.

The price is a question after a failed commit that nobody disowns. That takes a catalog which keeps a loser's metadata file, and a loss in the moment between its check of the requirements and its swap.
The loser must also be PyIceberg's, add no snapshot, or be tried again by the catalog itself. Turning on `delete-after-commit` for a table with a long history costs one question too.

| Other way | Why not |
|---|---|
| Delete only the files that have erased rows. | Those are the files that the newer state shares, and they have live rows too. |
| Pass over a state that has no rows of its own. | It can have tags, schemas and rollbacks, and could no longer be put back. |
| Refuse tables with `delete-after-commit`. | It leaves case 1, and shuts out most streaming tables. |
| A hub deletes its failed commit's list, as Java does. | A commit that is sent twice can be refused and land later. A wrong note is harmless while the commit is in the table, but a wrong deletion is not. |
| Look for the loser's snapshot in the later states. | They may have been deleted, and it does nothing for a writer that never retries. |

## Case 3 is outside the fault model

The commit that moves the metadata writes its own file in the new place, which can be any bucket. So after the restore, the catalog and the table's folder are exactly as if nothing had happened.
If the newer state added rows, the folder has at most data files that nothing names. A job that is still running, or has failed, leaves the very same files, and a busy table always has some.

A tool that reads the catalog and the folder therefore does the same in both histories. In the plain one it must delete the files with erased rows, so in the other it deletes files that the newer state needs. Iceberg's own `expire_snapshots` does too.

`aMoveThatNoHubSawLosesNoFileOfItsOwnAndIsRefusedIfPutBack` shows that the folder has nothing else, and asserts what is left. The restored state is whole, the newer state's own files stay, and putting it back makes the store faulty, so that nothing is confirmed on it.

## The guard is now on in the checks

The example and the check of procedures used SeaweedFS's catalog, which reuses file names, and so gave up all other states. Both now use Iceberg's JDBC catalog behind its REST servlet, with the defaults.
The check of procedures still sees SeaweedFS's catalog refused.

## An independent check

Reading the code gave five bugs. Each was reproduced, fixed, and has a test in `RestoredCatalogTest`.

| Bug | Rule now |
|---|---|
| **A loss.** A missing manifest list was taken for its writer's word. But a newer state that only made a tag shares its last snapshot with the restored one. If that was a branch's and the owners expired it, a round deleted the files of the newer state's `main`. | A missing list disowns a state only if the list of its `main` is gone too, or its parent shows that it added that snapshot. So a failed commit to a branch costs a question once `delete-after-commit` has removed its parent. |
| **A false "clean", until the next round.** A state with the same seal was put back. It had a late job's rows, whose snapshot had expired. The count between rounds passed over their file, since it had counted that sequence number in the other history. | A new snapshot whose parent expired unseen makes the hub count the whole table. |
| The fault named the latest other state, but its advice gave up every earlier one too. A routine lost race could so hide a restore. | It says how many more go, and names the earliest. |
| A restore undid an import from outside the folder. The fault then blamed the present table, named no way on, and stopped its rounds. | Such a state is asked about like any other. |
| A compressed metadata file that the catalog never finished faulted the store with `EOFException`. | It is passed over, like a plain one. |

Each of these events was tried at each of a round's five commits, with and without `delete-after-commit`. In all 50 runs the live rows equalled the twin's, and the table ended with no erased row in any file.

| Event | Questions |
|---|--:|
| The commit lands, and its answer is a 500. | 0 |
| It loses a race, and the hub cannot leave its note. | 1 |
| It loses a race, and the note is deleted. | 1 |
| The catalog is restored, a round runs, and the newer state is put back. | 1 |
| A round is under way on a restored catalog when the newer state is put back. | 0 or 1 |

Real engines then appended all through six rounds, on local files and Iceberg's REST handlers, on a busy machine. The owners compacted and expired between rounds. The rows always equalled a list of the acknowledged appends.

| Writers | Appends | Refused | Failed commits' metadata files | Rounds that asked |
|---|--:|--:|--:|--:|
| Three of Spark | 88 | 0 | 7 | 0 of 2 |
| Three of PyIceberg | 207 | 49 | 3 | 2 of 2 |
| Two of each | 219 | 60 | 9 | 2 of 2 |

So **a table whose PyIceberg writers race asks in nearly every round.** One answer was always enough, although the writers went on, since a commit that fails after the expiry needs no file that is due to go.

The argument for case 3 holds: the two histories differ only where a hub has no reason or right to look. Asking whenever the folder has unnamed data files would still miss a move with no write, and would ask in every round of a busy table.
It reaches a little further than the manual said. No snapshot names a hub's note of a move, so the owners' orphan clean-up removes it, and the move is then unseen again. That was read from the code, and not run.

`TestCatalog` answered Spark's request for a namespace with a 500, which Spark retried with long pauses. A first `CREATE TABLE` had not ended after three minutes. It now answers.
