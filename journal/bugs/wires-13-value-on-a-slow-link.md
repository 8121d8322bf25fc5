# wires-13: Python cannot send a value that takes over 20 s

## Who found it

An independent tester of the libraries on slow and broken links. An earlier tester had suspected it.

## What was seen

32 MiB never passed a link of 1 MiB a second, whatever the timeout.

## Cause

A socket's timeout covers the whole of one `sendall`.

## Fix

The body goes in blocks, so the timeout measures silence.

## Cost

A large value takes more system calls.

## Test

`test_a_value_may_take_longer_to_send_than_a_node_may_be_silent`.
