# One very long line killed an authority node

## Found by

An independent tester of guards and stress.

## How it showed

`POST /v1/csv/read` with 16 MB on the header's line ran a node with a heap of 321 MiB out of memory.

## Cause

Every cell of a row became a string, and a note quoted every column. Only the file's bytes were charged.

## Fix

A row may have 250,000 characters. `Rows` counts them as the parser reads, because quoted line breaks let one row span many short
lines. A note names ten columns.

The tester's lead that `SafeCsv` is quadratic in a run of tabs held on reading. Its look-ahead now stops after 16 spaces, and
guards the cell anyway.

## Test

`SubjectFileTest.whatIsNotAShortEnoughTextIsRefusedWhole`, the row of 300,000 cells in `flawed`, and
`SafeCsvTest.aLongRunOfTabsIsWrittenInLinearTime`.

## Cost

A new limit, which is in the manual.
