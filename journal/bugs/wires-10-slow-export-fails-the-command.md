# wires-10: `cenotaph export` fails on a large Redis

## Who found it

An independent tester of the libraries and the Redis connector.

## What was seen

The command said that the authority was unreachable, where a plain `GET` took 38 s.

## Cause

It gave up after 15 s of silence, and began again on the next node.

## Fix

A download may be silent for 30 minutes. A quick call first finds a node that answers.

## Cost

A node that hangs during a download holds the command that long.

## Test

`HttpApiTest.anExportMayBeSilentForLongerThanOtherCalls`.
