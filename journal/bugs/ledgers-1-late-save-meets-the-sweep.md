# A late save that met the sweep brought the row back

## Found by

An independent tester of PostgreSQL.

## How it showed

A job saved a note with a null link every 2 ms while its owner was erased. All 20 notes came back as nobody's.

## Cause

The judge looked for a swept key before the insert, which then waited at the index for the sweep's commit.

## Fix

The key is checked once the row is stored, and an insert that meets a hidden row's key is refused.

## Cost

See [the rule for rows with no link](../postgres-unlinked-rows.md).

## Test

`UnlinkedRowsTest.soIsOneThatTheSweepOvertakesOnceItHasBeenJudged`
