# Deleting on proof

Testers lost rows in ten ways that had one cause. A copy, a backup or a part of the log was deleted because a successor should exist, and nobody had looked at it.

## The rule

| What goes | The proof | Where |
|---|---|---|
| An older backup, or a part of the log | A newer backup, taken just after all the rows were read and found sound | `CopyContext.backUp` |
| A copy that has moved away | Another copy serves, its lineage contains all that this one knows to be confirmed, and it has just taken such a backup | `Succession` |
| A copy that is written off | Such a backup on the primary, and rows in every shard that was split from it. Without one, the rows are set aside and the copy is wiped. | `WritableCopy.wipe` |

The nodes prove this to each other, and the authority's ruling is only the first condition. So the rule holds when the authority has been restored to an older state, and needs no feature level.
A peer of 0.4.0 answers with its lineage and takes no backup. It refuses a node that has left the shard, so that node's deletion waits for the peer's upgrade.

A node that keeps a copy reports that from level 5, and certificates name the disk. `accept-loss` asks every node of the store, and fetches the data and the log (`Salvage`).
The repairing node applies that log itself, because the authority has disowned the other copy, whose gate then lets no record through.

## Choices

**The live rows are read, and not the new backup.** A backup is links to the same files, or copies that the page cache would serve. Opening it as a second engine would cost memory and start merges.
So a bad write to another disk is still found only by a restore.

**Damaged rows are backed up once nothing can mend them.** Otherwise the log would grow for ever, and the last backup would never expire.

**A copy with rows and no backup is not always due for one.** A tester proposed that. A log that starts at 0 needs none, and every new store would have had a backup on its first certificates.

## Cost

Each backup reads the whole copy on the upkeep thread, and checkpoints wait meanwhile. A backup comes after a quarter of the store's size in log, so a busy copy reads up to four bytes for each that it logs. That was not measured.
