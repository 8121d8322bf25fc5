# The runbook's way to keep a replica's rows fails with three copies

An independent tester of repairs followed the runbook, which said to remove the primary's log and repair it from the replica. Another copy took over, so the repair was refused.

The steps had been written for one copy. The runbook now says to stop all three and remove each log. No code changed, and it costs a stop of that shard's nodes.
The tester's script passed once with the new steps. The project has no test of them.
