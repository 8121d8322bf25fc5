# known-14 and known-24: the authority cannot tell a restart from disks that were put back

## Found by

The project's own journal, before the testers began.

## How it showed

By reading. Nothing was run for these.

- known-14: a hold is acknowledged while most store nodes are down, the authority's disks are put back, and the stores that were down clear them.
- known-24: of three authority nodes, one dead and one restarted is an outage. After a restart of all three, erasures wait for half of the store nodes.

## Cause

A disk that was put back looks, from inside, exactly as it did at the time. Only a node that has heard something later can tell.

## Fix

None is possible, because each pair of runs below looks the same to every node that is up.

| | Run in which it must go on | Run in which it must not |
|---|---|---|
| One dead, one restarted | A dies and B restarts. C has everything. | A and B commit a tombstone that C lacks. A dies, and B restarts on an older disk. |
| A whole restart | All three restart, and the stores in set W are dead. | The stores in W witness a hold. All three disks are put back, and W dies. |

In the first row, going on loses an acknowledged tombstone to one death and one old disk. To tell the runs apart, every erasure would
have to be kept by a third party before it is acknowledged, whose death would then delay erasures or leave the same doubt.

In the second row, the authority must either wait for a member of every set that may have witnessed a hold, or miss that hold.
known-14 asks it to wait for more stores, and known-24 for fewer. The remaining choice is to refuse holds while half of the stores are
down, which leaves a subject unprotected for certain in place of after a second fault.

So the rule stays: any half of the stores clears a restart, and a hold reaches a majority whenever a majority is up. A witness that
returns still shows the loss, and a recovery now takes the hold from any disk or backup that has it. `recover --lost` and `hold confirm`
are how an operator says which run it is.

## Test

None new. `OldDisksTest` and `models/startup.pml` check the safe side.

## Cost

None.
