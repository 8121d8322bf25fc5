# An agent that could not take charge gave no reason

## Found by

An independent tester of the fixes to PostgreSQL, before their release.

## How it showed

After `pg_restore --no-acl`, the agent lacked a right that it needs to open the database. The alerts said only that it was starting.

## Cause

The fix of lens-9 gave an agent's reason only for a node that is down. This one failed later in its start, and so was heard from. Its reason was also cut down to the driver's own words.

## Fix

The reason is given for every state but serving, with its way on. The manual says to repeat the grants to the agent's role.

## Cost

None.

## Test

`ClusterHealthTest.anAgentThatRefusesItsStoreSaysWhyUnlessTheOtherOneServes`. Only the tester's script checks the reason's words.
