# apps-9: Python calls a value that is too large `Unavailable`

## Who found it

An independent tester of the libraries for apps.

## What was seen

A `put` of 32 MiB was sent again until the timeout.

## Cause

The node answered 413 and closed while the library was still sending, and the broken pipe was taken for an outage.

## Fix

The library reads the answer after a broken send. It also sends from a stream, so its patience is for each block and not for the whole value.

## Cost

A large value takes more system calls.

## Test

`test_a_value_that_is_too_large_is_a_problem`.
