# A store node's test could not listen again after a restart

## Found by

A developer, when `ResentWritesTest` failed once with "Cannot listen on 127.0.0.1:43273".

## How it showed

Once, on a machine that ran many tests at a time. It was not reproduced.

## Cause

By reading: `TestNode` and `ThreeCopies` let the system choose a port, and bound it again at each restart. Such a port is in the range
that outgoing connections take theirs from, so any process could take it while the node was stopped.

## Fix

Both take their ports from `TestPorts`, which are reserved and below that range. A search found no other test that binds a port of the system's choice twice.

## Test

`TestPortsTest` covers the reservation. The race itself has no test.

## Cost

None to the product.

## What failed

Nothing else was tried.
