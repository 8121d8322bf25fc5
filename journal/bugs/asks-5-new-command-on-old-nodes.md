# The new command failed on nodes of 0.4.0

## Found by

An independent tester of the fixes to requests.

## How it showed

During an upgrade, `--include-reopened` and any file with `@` in an id were refused.

## Cause

The fix of [requests-2](requests-2-file-in-two-batches.md) used a call that those nodes lack.

## Fix

The command then takes generations from previews, leaves addresses to be judged with each part, and says which guard it lacks.

## Cost

Previews are slow for a long file. A library still fails, with nothing erased, if an id with `@` comes after the first 10,000 and the node is of 0.4.0.

## Test

`ListCheckTest`
