# ops9-4: `verify --extends` rejected a true export

## Found by

An independent tester of the operator's tools.

## How it showed

The kept checkpoint had been indented by `jq`. `verify` called it valid, but rejected every export that was to extend it.

## Cause

`ExportCheck.endOf` read only the first line, even of a file that was no export.

## Fix

It shares one reader with `digestOf`.

## Test

`KeptFolderTest.opensWithAllThatItHeld` extends an indented checkpoint too, and failed before the fix.

## Cost

None.

## What failed

Nothing.
