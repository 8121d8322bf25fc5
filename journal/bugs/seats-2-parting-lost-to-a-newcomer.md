# seats-2: a clean stop counts as a crash if a joining node starts just then

## Who found it

A developer who repeated `SeatingTest` under load. This bug is open.

## What was seen

With one of three members dead, a survivor restarted cleanly as the newcomer started. It got no floor, and the group had no leader. That happened in two runs of three.

## Cause

By the code, any node's first poll raises the heir's generation, so `StartupGate.parted` drops a parting that is under way.

## Test

`StartupGateTest.aPartingIsKeptThoughAnotherNodeStartsMeanwhile` is expected to fail. So that `SeatingTest` does not meet this by chance, it now waits for the newcomer's poll before the first restart. Nobody else has checked that change. Remove the wait with the fix.
