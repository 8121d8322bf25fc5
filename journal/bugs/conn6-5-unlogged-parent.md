# A crash emptied an unlogged parent, and erasures completed without its joined rows

## Found by

An independent tester of the connectors.

## How it showed

A logged table of clicks joined an unlogged one of sessions. After a crash, Ann's erasure was complete and the app read her click.

## Cause

Recovery empties an unlogged table with no trigger, so its keys' holders were never noted.

## Fix

An unlogged table or partition that a logged one joins is a fault, which `attach` names at once. When it has been made logged, the agent looks for rows that
lost their parent meanwhile, as it does after a dropped partition (`LeftBehind`).

## Test

`LostParentsTest.aParentThatACrashWouldEmptyIsAFaultAndSoAreTheRowsThatOneLeft`, where a truncation with no trigger stands for the crash, and
`butNotIfItWouldEmptyTheJoinedTableToo`.

## Cost

Such a database confirms no erasure until the table is logged or the join is replaced.

## What failed

Nothing. Looking for ownerless rows only after a crash was dropped on paper, since apps would read an erased subject's rows with no warning beforehand.
