# libs-10: TypeScript cannot export 400 MiB

## Who found it

An independent tester of the libraries for services.

## What was seen

The export threw "Cannot create a string longer than 0x1fffffe8 characters".

## Cause

The whole answer was made into one string.

## Fix

Each line is decoded by itself.

## Cost

None. The rows must still fit in memory.

## Test

"an export may be longer than the longest string", in `cases.test.ts`.
