# A heading passes for an id, and some ids cannot be erased (open in part)

## Found by

The developers, who had written both into the manual as limits.

## How it showed

`kunde` above `ann` and `bob`, in a file with no named column, was erased as an id. And a row in PostgreSQL whose subject has a
space, a letter outside ASCII or over 128 characters raises an alert, but no erasure can name it.

## Cause

A file of one column does not say whether its first line is a heading. Ids are 1 to 128 printable ASCII characters in the fence log,
every store and every path.

## Fix

The usual heading words of seven more languages are refused, and so is a first line that is unlike the rest. A heading in yet
another language, above ids that are themselves plain lower-case words, cannot be told from an id by any reader: the same bytes are
a right list for another company. The preview shows it, and it erases nobody unless a customer has that id.

Wider ids were not attempted. They change the fence log's format, and how both connectors compare ids.

## Test

The `kunde` rows of `SubjectFileTest`. `ErasureRoutesTest.anIdThatAnExternalStoreMayHoldCanBeErased` is expected to fail.

## Cost

A list that begins with a customer called `kunde` needs the line `subject` above it.

## What failed

Requiring a header in every file would close the first half, and break the documented list of one id a line.
