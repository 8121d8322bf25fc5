# apps-3: `erase_many("1042")` erases 1, 0, 4 and 2

## Who found it

An independent tester of the libraries for apps.

## What was seen

One id in place of a list erased a subject for each of its characters, in Python and TypeScript.

## Cause

A string is an iterable of strings in both languages.

## Fix

Both raise `TypeError` before anything is sent.

## Cost

None.

## Test

The case "one id is no list of ids" of `sdk/client-cases.json`, which both libraries run.
