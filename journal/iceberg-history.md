# What a round may do to a table's history

## The problem

0.6.0 expired exactly the snapshots that had erased rows, six hours after the rewrite. An independent tester of Iceberg showed that the history is no mere list of versions.
A stream's sink finds its last batch there (lakehouse-3). Iceberg finds there whether a staged write was published, and so did the hub (4 and 5). A new stream begins at its oldest entry (17).

## The rule

**An expiry takes an unbroken oldest part of `main`, and by default nothing that the table's own settings would keep.** A staged write goes with its publication, and otherwise never. `Pins` says what only the owners may give up.

| Question | Options | Choice |
|---|---|---|
| Who expires | The owners alone, or the hub | The hub. Otherwise erasures wait for ever on a table that nobody expires. |
| A stream's last commit | Stop the expiry before it, or repeat its mark | Repeat it. Both must know each engine's keys. Stopping leaves every erasure partial behind a stream that has ended, until someone expires by hand. Repeating costs one empty commit for each stream at each expiry, for 90 days. |
| The default wait | Six hours, or the table's `max-snapshot-age-ms` (five days) | The table's. Its readers were promised that. |
| Rounds during a wait | None, or daily | Daily. With none, an erased row would stay in `main` for up to five days and settle in ten, with two copies of the table. With daily rounds that is one day and six, with up to seven copies. These figures are arithmetic. |
| A branch's own commits | Expire all but the head, or keep them | Keep them. The head usually has the same files, so expiring them gained nothing. |

A mark is repeated by a commit that requires the head that was read. An ordinary append retries, and could put an old mark above the stream's newer one, which would double a batch by itself.

Since rounds overlap, the seal lists those that wait, and `Tidy` runs at any stage. It carries over the names of files that are still to expire.

## What has no fix here

These were reasoned through, and nothing was built for them.

- **A stream with no offset (lakehouse-17)** leaves no trace, and begins at the oldest ancestor. If that snapshot listed every live file as added, each running stream would get all rows twice. If it were an overwrite, each would fail.
  Adding a made-up parent under the id of an expired `replace` would reach only new streams, but a catalog takes only rising sequence numbers. The new default makes the loss no earlier than the table's own expiry would.
- **Users of a file that leave no trace (L1, L2).** The folder and the catalog are the same as if there were none. The only rule that helps is to delete nothing until the owners say so, for each round, since an import can come at any time.
  No erasure would then settle unattended, and the owners' word would be a habit rather than a check. So these stay open.
