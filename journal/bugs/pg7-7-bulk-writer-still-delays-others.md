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

A round looks for the newest subjects first. Once it has found 16, the older ones of that round count as listed too, for now. A later try repeats their round,
at most once a second, and so tells 16 or more apart each time.

## Test

`LongWritersTest.manyErasuresThatWaitForOneDoNotKeepTheConnection` and `aSubjectThatIsSweptWithManyOfItsSubjectsDoesNotWaitForItsEnd`. The second timed out without the repeats.

## Cost

A subject that is swept in one pass with a bulk writer's waits for her turn, which is at least a second for each 16 to 31 of them. Until all are told apart, that takes a quarter or more of the sweeps' connection's time.

## What failed

The first fix never looked again, so such a subject waited until the writer ended, whether or not it had written her.
