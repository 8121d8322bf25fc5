# While the promoted primary was down, the agent completed erasures on the deposed one

## Found by

An independent tester of PostgreSQL failovers.

## How it showed

Ann's erasure was complete while the real primary had her row, and Bob's export was empty.

## Cause

Nothing remembered which timeline the agent had served.

## Fix

The agent keeps that, with the server's address, in `postgres-primary`. It refuses a lower timeline at another address while the `url` still names the first. An agent that stands by follows promotions too.

## Cost

To go back on purpose, the operator must take the promoted server out of the `url`.

## What cannot be fixed

An agent that has never reached the promoted server sees the same as if that standby had died, and must then go on. The promoted server has no lease meanwhile, so it shows nothing, and is swept before it opens.

## Test

`FailoverTest.theAgentDoesNotGoBackToADeposedPrimaryWhileTheFileNamesItsSuccessor`
