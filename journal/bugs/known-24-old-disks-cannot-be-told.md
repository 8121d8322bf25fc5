# known-24: the authority cannot tell a restart from disks that were put back

**Open.**

## Found by

The project's own journal, before the testers began.

## How it showed

By reading.

Of three authority nodes, one dead and one restarted is an outage. After a restart of all three, erasures wait for half of the store nodes.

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

The stores cannot be that third party as they are: promise 5 lets no dead store delay an erasure, so a tombstone may be acknowledged that only A and B hold.

In the second row, the authority must wait for a member of every set that may have witnessed a confirmed hold. If holds need a majority, that is any half. Waiting for
fewer would make holds need more, up to every node. So this part is a trade-off, and the line stays in the middle. `recover --lost` and `hold confirm` are how an
operator says which run it is.

## Test

`StartupGateTest.ofThreeMembersOneThatRestartsGoesOnWhileAnotherIsDead` is expected to fail. `OldDisksTest` and `models/startup.pml` check the safe side.

## Cost

None.
