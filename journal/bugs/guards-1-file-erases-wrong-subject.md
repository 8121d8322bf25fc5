# A file of ids erased customers whom it did not list

## Found by

An independent tester of guards and stress.

## How it showed

`erase --file` exited with 0 and erased the wrong ids in three cases: a heading with a line break in it, a table's total row, and
an unquoted comma in a row whose last column was empty. An id with no digit that had been sorted above the header was skipped as a
title.

## Cause

The header was looked for among physical lines, so the second half of a wrapped header passed for all of it. Extra cells were
allowed if they were empty, which hid the shift. A total was looked for only in the ids' own cell. One line above the header
counted as an id only if it had a digit.

## Fix

One reader, `Rows`, now gives the titles, the header and the body as CSV records. Any row that is wider than the header is
refused, and so is a short one whose cell left of the id looks like an id. A row that starts with the label of a total is refused.
So is a last id that is the count or sum of the others, which holds in any language. A valid id above the header is a title only
if it is a capitalised word and the rows below look different. `="id"` passes a doubtful id, as before.

The tester's leads `Mar-27`, `#NV`, `#SPILL!`, `\N`, `NA` and `'cus-1'` are refused too.

## Test

The new rows of `SubjectFileTest`.

## Cost

A file whose rows end in a delimiter that its header lacks is now refused, with the way on. A file with a header is parsed up to
the header once for each delimiter. Not measured.

## What failed

Refusing every short row broke a case that the tests already had: spreadsheets do leave out empty cells at the end. Looking for
"total" in every cell was dropped before it was run, since a column such as "scope" may hold that word. The sum rule spares 1, 2,
3.
