# A sure loss stops the shard

Release 0.6.0 knew when disks had been put back past a confirmed write, raised an alert, and served older values. A fault may cost time, but never a right answer.

## Before a copy serves

`WitnessedLog` waits for the marks of a majority of the members, and adds them to the authority's record and the spool's mark. The existing checks then do the rest. An only copy stays out. Three copies hold no election that a log short of those marks could win.

This must come before the copy records its new epoch. Afterwards the right log would count as another history, and the operator could no longer put it back. With three copies it also lets the third copy bring the write back, where a new epoch would have cut it.

## When the loss shows later

A member that was down, or a copy that returns, may be the only witness. `LostWrites` then saves the mark beside the spool, since the members forget a loss once it is on record. An only copy stays out. One of three gives up the lead, tells the others, and puts the mark in its stance, so that only a repaired log can win. The way on is `accept-loss` in both cases.

## Options that lost

| Option | Why not |
|---|---|
| Bar reads on the primary, and let `accept-loss` lift the bar | The acceptance would not be in the log. Each other copy, and each later start, would stop again. A repair's jump in offsets travels with the lineage. |
| Stop on an app's mark too | Any writer's token could stop a shard with a made-up mark. So could an app that had written to an earlier cluster at the same address. It raises the alert only. |
| Stop on a mark that went ahead of its commit | A power cut of two copies leaves the same traces, with nothing lost. It raises the alert only. |

Followers of 0.6.0 ignore the stance's new field. Until they are upgraded, two of them can still go on after a loss that shows late.
