# `doctor` passed a database that waited for `accept_lost_moves`

## Found by

An independent tester of PostgreSQL.

## How it showed

After a crash the erasure stayed partial, and `doctor` said that the fence was whole.

## Cause

Only the agent looked for lost moves.

## Fix

Both ask `LostMoves`.

## Cost

None.

## Test

`LostMovesTest.aMoveThatNoAgentSawHoldsUpItsReceiversErasureToo`
