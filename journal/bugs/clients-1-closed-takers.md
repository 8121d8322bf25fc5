# A job went to closed connections until it was a dead letter

## Found by

An independent tester of the clients and engines.

## How it showed

HTTP workers waited in `take` and exited. A later job was handed to each closed call in turn, and after five it was a dead letter
that no worker had seen.

## Cause

Jetty does not read a connection while its call waits, so the call stayed in the line of takers.

## Fix

Just before a job is handed over, the node reads the connection without blocking (`HangUp`). A taker that has gone gets nothing.
If the read meets a pipelined request, the connection closes after the answer, and HTTP has its sender repeat it.

A worker that dies between that look and the answer still costs the job one delivery. The queue cannot tell it from one that died
while working.

## Test

`StoreRoutesTest.aTakerThatHasClosedItsConnectionIsHandedNoJob`.

## Cost

One system call for each look, on the engine's loop. A caller that half-closes its connection after sending gets an empty page.
Not measured.
