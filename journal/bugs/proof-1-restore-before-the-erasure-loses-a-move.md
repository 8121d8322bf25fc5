# Partly open: a restore before the erasure lost a move

## Found by

The project's own manual admitted it.

## How it showed

Ann claimed a guest's order. A backup from before that was restored, and she was erased afterwards. Her erasure completed with no alert, and the order still showed her address.

## Cause

The fix of [pgops-5](pgops-5-restore-undoes-a-rename.md) told the authority of a move only when its receiver was erased. By then the restore had taken the database's own record.

## Fix

The agents remember the time of the newest move to each of 64 groups of subjects, on their disks and in the authority's history. An agent that takes charge marks the groups whose moves the database lacks.
That raises a `writes_lost` alert, and the erasures of those groups stay partial until an administrator calls `cenotaph.accept_lost_moves`. The database serves meanwhile.

## What is still open

- If the receiver is erased before the administrator has acted, the row shows as its former owner's, although the erasure is acknowledged. Hiding it needs a record of the row outside the database, and a row need have no key.
  Closing the whole database would hide it. That was not chosen, since any failover that lost one second of an ordinary app's writes would then become an outage for every subject.
- A move that is lost before an agent has noted it leaves no alert, and the erasure completes. That takes about a second, or a time with no agent. The restored database then has the same bytes as one in which
  no move was made. Only holding every erasure after every restore or promotion would cover it.

## Cost

An app that moves rows needs an administrator after most restores, and after a failover that lost a move. A row of nobody's that gains its first referrer counts as moved. With one lost move, one in 64 other
erasures waits too, and with hundreds nearly all do. While rows move, each second costs one synced write on each agent's disk and one commit of the authority.

## Test

`LostMovesTest.aLaterErasureOfTheReceiverWaitsForAnAdministrator`, `theAgentsDiskRemembersThatMoveToo` and `oneAcceptanceCoversTheMovesToErasedAndToLiveSubjects`.
One check of the first is expected to fail, and so is `aMoveThatNoAgentSawHoldsUpItsReceiversErasureToo`.

The first was seen to fail without the fix, which the mutant `postgres-lost-move-holds-nothing` repeats.
