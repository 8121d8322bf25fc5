# Repeated erasures of a held subject starved the lift of its hold

## Found by

An independent tester who tried to break the fixes of the authority.

## How it showed

While 32 to 64 callers kept asking to erase one held subject, the lift took 2.6 to 18 s.

## Cause

Each repeated erasure overtakes a lift that is under way, so that no abandoned lift can land late. The lift was sent again with no better chance, and only after
waiting for the stores to witness a command that had changed nothing.

## Fix

A decision that is overtaken gets a turn. Until it is judged, or for 256 commands, erasures of its subject that would make no tombstone are sent back themselves. They have not been
answered, so their callers have decided nothing that the lift could undo. An overtaken call waits for no witness.

## Test

`LateCallsTest.repeatedErasuresDoNotStarveALift`, and `anAbandonedLiftDelaysRepeatedErasuresOnlyForAWhile`.

## Cost

If the lift's caller has gone, a repeated erasure of that subject, and any batch that names it, is sent up to 256 times.

## What failed

Nothing.
