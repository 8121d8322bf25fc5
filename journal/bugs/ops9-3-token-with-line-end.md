# ops9-3: `erase` erased, and then exited as if it had changed nothing

## Found by

An independent tester of the operator's tools.

## How it showed

`CENOTAPH_TOKEN` came from a file with Windows line ends. The subject was erased, and the command printed `Bad EOL` and exited with 2.

## Cause

The server trimmed the token of the gRPC call. The HTTP client refused the same header in the look-up that followed.

## Fix

The command line trims the token, in the one place that now reads it.

## Test

`CenotaphTest.aTokenFromAFileWithWindowsLineEndsWorks`, which failed before the fix.

## Cost

None.

## What failed

Nothing.
