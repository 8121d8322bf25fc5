# quorum-6: silent members took a library's call past its timeout

## Found by

An independent tester of requests and libraries, by reading the Python library. TypeScript had the same mistake.

## How it showed

Against scripted nodes, a store call ended seconds after its timeout.

## Cause

After a failed round the library reads the shard table again, and that reading had a whole timeout of its own.

## Fix

The reading shares the call's deadline.

## Cost

None.

## Test

`test_silent_members_do_not_take_a_call_past_its_timeout` in Python, and its twin in `cases.test.ts`.
