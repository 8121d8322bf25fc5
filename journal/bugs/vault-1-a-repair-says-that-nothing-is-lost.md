# `accept-loss` said that no known write was lost

An independent tester of the stores' repairs saw "No write that the authority knew of is lost" after two confirmed writes were lost.

The report went by the authority's durable record, which is up to a second behind. It now also uses the commits that the members remember, which cover every confirmed write
but for the cases in [open-4](open-4-a-disk-goes-back-with-its-spool.md). A copy that does not serve no longer reports its commits, since a second start would then have replaced that memory.
When nothing is known to be lost, the command says so, and adds that any later write is lost.

The test is `DiskIdentityTest.aRepairReportsWhatOnlyTheMembersRememberEvenAfterTwoStarts`. It was seen to fail without the fix.

With this fix the mutant `split-repair-below-the-cut` survived, because its test's recovered authority still remembered the commits. It now forgets those too.
