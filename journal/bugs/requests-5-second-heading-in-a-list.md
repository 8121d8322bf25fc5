# A second heading in one column was erased, with the list below it

## Found by

An independent tester of requests, holds and files.

## How it showed

`Invoice_ID` and the invoice number under it were erased as customers.

## Cause

Only tables were searched for odd words, and a plain list relied on a list of known headings.

## Fix

`IdFamilies` sorts the ids of every layout by their punctuation and by whether they have letters and digits. Words among ids with digits are refused by line, and so are up to three ids of another form. So is a cell that ends in a colon, a line of JSON, a row that is commented out, and a last row that seems cut off.

## Cost

A real id that is unlike its neighbours must be written as `="ann"`. Rows that Cenotaph wrote are exempt. A heading that has the very form of the ids, such as `DSR-311` among `cus-1042`, cannot be told from one. Nor can a last id that was cut off, if the ids differ in length and no column follows.

## What was rejected or went wrong

Comparing the ids' prefixes was rejected, since real lists mix them.

## Test

`SubjectFileTest.aFlawIsNamedByLineAndLeavesNothingToErase`, `SubjectFileTest.everyOneOfManyHeadingsIsNamed`
