# A dead hub could not be written off

## Found by

An independent tester who followed up a review of the design.

## How it showed

The write-off got 404. The hub still counted as a witness, so the authority served nothing after a restart.

## Cause

The route looked only among the stores, and the ledger spares a shard's last copy.

## Fix

The route takes hubs. The last hub needs the flag `last_hub`, and so level 5. From that level, a hub that starts again counts again.

## Cost

At level 4 the last hub must be started on a new machine instead.

## Test

`WriteOffRouteTest.everyHubCanBeWrittenOffUntilItStartsAgain`.
