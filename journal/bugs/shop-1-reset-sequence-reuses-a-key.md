# After Django's `loaddata`, an erased account's id went to another customer

## Found by

An independent tester who ran a Django app on PostgreSQL.

## How it showed

Bob's new account got the id of Ann's erased one. Her late writes were stored as his, and the next sign-up was refused as hers.

## Cause

`loaddata` sets each sequence to its table's highest key. The agent ignored a sequence that went back under a lease, and nothing refused a swept key.

## Fix

The agent advances such a sequence at its next look, once anyone has been erased. The fence refuses another subject's row under a swept integer key that every join calls `never` reused.

Swept keys do not record their column. So a table that is joined by several keys has only the agent's look, which leaves about a second.

## Cost

An insert into a parent table that has been swept takes one more digest and look-up, which was not measured.

## Test

`FailoverTest.aSweptKeyGoesToNobodyElseAfterAToolHasSetItsSequenceBack` and `theAgentAdvancesSuchASequenceAgain` failed without the fix. The tester's script passes.
