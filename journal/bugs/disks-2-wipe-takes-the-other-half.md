# A wipe or a rebuild deleted the other half's last rows

An independent tester of stores suspected [guard-2](guard-2-a-put-back-parent-takes-its-childs-rows.md)'s gap in the wipe of a written-off copy. A developer's test showed it there, and in a rebuild.
Both asked only the copy's own shard, though files from before a split also hold the child's rows.

A copy now asks the shards that share those files (`Succession.askHeirs`). A wipe waits while one of them shows no row, so that its repair can fetch them.
A rebuild sets the files aside instead, since two halves that each waited for the other could never serve. Both set them aside if the child was repaired without them.

That can keep a shard a copy short, or leave a backup that holds up the cleaning. The test is `HeirsTest`.
