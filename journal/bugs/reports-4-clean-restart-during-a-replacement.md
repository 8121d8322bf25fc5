# reports-4: a survivor's clean restart during a replacement stopped everything

## Found by

An independent tester of changes of the authority's members.

## How it showed

One of three members was dead, and its successor had joined. A survivor was stopped and started, and no write or erasure succeeded again.

## Cause

A member left a parting only among exactly three members, with no change under way.

## Fix

A member of any list leaves its parting with heirs who make a majority with it, of the list and of Raft's voters. The parting names them, and counts only if all give it back. Among four members, [blockers](reports-3-restart-during-a-replacement.md) also cover a crash.

## Cost

A clean stop among more than three members now also waits up to 2 s for each group if too few answer.

## What failed, and what is left

Leaving the parting with every live peer is unsound by reasoning: of five, two pairs of peers could each admit a different boot. An heir still drops a parting when it hears of a newer list, so a stop in the instant in which an addition commits counts as a crash.

## Test

`SeatingTest.aDeadMemberIsReplacedThoughAnotherNodeRestartsAtEachStep` and `StartupGateTest.aPartingCountsOnlyFromAllItsHeirsAndAMajority`. `startup.pml` with `PARTING` is sound for five nodes, with one candidacy and one restart, and with two restarts.
