# A recovery was refused for good if the other nodes were restarted in turn

## Found by

An independent tester who tried to break the fix of known-24, which caused it.

## How it showed

Of three nodes, one was stopped and the others were restarted one after the other. Both served again, `recover` told the operator to
restart them, and that changed nothing.

## Cause

A clean stop leaves a parting, which lets the next start through its gate. A recovery needs the others to wait.

## Fix

A node that a recovery finds running leaves and takes no parting until it stops, so the advice in the refusal works. The runbook
says to stop all before starting any, which needs no second try.

## Test

`StartupGateTest.oneThatARecoveryFoundRunningNeitherLeavesNorTakesAParting` fails without the gate's rule, but passed when the recovery's survey
no longer told the gate. `OldDiskTest.thoseThatARecoveryFoundRunningWaitThoughTheyAreRestartedInTurn` surveys and restarts real members, and fails then.

## Cost

After a recovery that was refused and given up, the next restart of such a node needs both others, as on 0.2.0.

## What failed

The tests' rigs stopped all nodes before they started any.
