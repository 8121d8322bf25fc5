# Erasures that waited for a bulk writer held up an unrelated subject's

## Found by

An independent tester who tried to break the fix of known-20.

## How it showed

An open transaction had written 2,000 subjects' rows, and a batch erased them. A later erasure of someone else was not complete
after 20 s.

## Cause

Finding that a writer has listed a subject takes a lock timeout of 20 ms, and a round looked for every subject while it held the
sweeps' connection.

## Fix

A round looks for the newest subjects first. Once it has found 16, the older ones of that round count as listed too.

## Test

`LongWritersTest.manyErasuresThatWaitForOneDoNotKeepTheConnection`.

## Cost

A subject that is swept in one pass with 16 newer ones of a bulk writer's waits for that writer, whether or not it wrote her.

## What failed

Nothing.
