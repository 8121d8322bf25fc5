# A slow clock rewrote an erasure's time of acknowledgement

## Found by

An independent tester of the core.

## How it showed

`acknowledged_at` moved to an earlier time on later certificates.

## Cause

Any earlier time replaced the stored one, so that notes could arrive in any order. A checkpoint or a repeated request at a node with a slow clock gave an earlier time.

## Fix

Each note names its source. A later sight of a tombstone only fills a gap. The answer to the call that made it replaces such a time, once. A certificate never gives a time before the request.

## Test

`NotesTest`.

## Cost

A new field in the audit group's notes. Notes without it replay as before.
