# A failover that pointed the URL's one address elsewhere left the agent behind

## Found by

An independent tester of PostgreSQL failovers.

## How it showed

Erasures completed on the old primary, while the server at the address kept the rows and stayed closed.

## Cause

The agent looked for other primaries only if its file named several servers.

## Fix

It always looks.

## Cost

One short connection every 2 s.

## Test

`FailoverTest.theAgentNoticesThatItsOnlyAddressLeadsToANewerPrimary`
