# ops2-5: `--overrule` undid an erasure of a subject whom the other history had reopened

## Found by

An independent tester of the fix for operator-5, which caused it.

## How it showed

A lost store's log had ann erased and reopened. A restored authority later acknowledged her erasure. After `--overrule` of either side
she was live at generation 3, with no note.

## Cause

The merge took the higher generation, whichever came later. The random test expected the same.

## Fix

`LastWords` compares each history's last fence for such a subject. The later stands, by the times of the requests. Stores keep no times,
so what only a store has counts as older than a command on the latest authority's disks. If that does not decide it, the subject is held
with a waiting request, and the recovery says so.

## Test

`RebuildTest.anErasureThatFollowsAnotherHistorysReopeningStands`, `theOperatorDecidesIfNothingShowsWhichCameLater`, and `RandomSourcesTest`,
which now expects the later of the two.

## Cost

While the order is undecided the subject is live. A reopening that only Redis or PostgreSQL itself holds is taken to follow the log's erasure.
