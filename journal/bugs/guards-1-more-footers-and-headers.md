# Six more files erased the wrong customers, and two exhausted a node

## Found by

An independent tester of the clients and connectors, who tried to break the first fixes for files (guards-1, guards-7).

## How it showed

`Total customers,3` and `Total DE,2` erased customers 3 and 2. A total under Cenotaph's own export was taken for an id. A plain list
above a table was skipped as titles, and a second header with other names shifted the ids' column.

A sheet of 199,000 rows whose header had been sorted to the bottom killed an authority node with 321 MiB of heap. A header of
100,000 columns kept the reader busy for over a minute.

## Cause

The total's label had to end in the word, and was checked after the branch for our own exports. A row above the header was judged by
a column that it did not have. A second header had to repeat the chosen name.

The first fix kept every cell above the header, and looked the header's columns up again for each row.

## Fix

Two rules go by shape, and so hold in any language. A number that is small enough to count the rows is refused if every other id is
a hundred times larger or no number. A row of words among rows whose ids all have digits is refused as a second header. The label is
checked first and may go on after the word, and a lone cell above the header is judged as an id. Only that one cell is kept, and the
header's columns are looked up once.

## Test

Six new rows of `SubjectFileTest.flawed`, and `aWideHeaderIsNotReadAgainForEachRow`. The memory is shown only by the tester's
script.

## Cost

A short list that really holds customer 3 beside customer 3001 must write it as `="3"`. The refusal says so.

## What failed

Taking any cell that equals a column's name for a second header was dropped: a column "channel" may well hold "email".
