# A replaced primary said that a real job was never handed out

## Found by

An independent tester of the clients and engines.

## How it showed

A paused primary woke, and answered an ack of its successor's job with 404 where 421 was due.

## Cause

It judged the id by its own log, without confirming that it still led.

## Fix

An id is called unknown only once the copy has confirmed that it leads, as for a read.

## Test

`ConfirmedReadsTest`.

## Cost

A round trip to a follower, only for unknown ids.
