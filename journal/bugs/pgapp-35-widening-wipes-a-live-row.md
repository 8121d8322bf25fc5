# Adding a column to `anonymize` wiped it in a live customer's row

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

Bob's bill had mentioned Ann. It lost his address at the next attach.

## Cause

One mark says that any link's columns were cleared, and it was read as "anonymized". For the same reason, Bob could not fill in
his own empty columns.

## Fix

A row counts as anonymized only if it may also have lost an owner. Where a mention could still explain the mark, `attach` changes
nothing, and names a row for the team to decide.

## Cost

Such a table may need a step by hand.

## What else was considered

A mark for each link would be exact for new rows, but says nothing of those that earlier releases marked.

## Test

`WiderRulesTest.aRowThatOnlyMentionedTheErasedSubjectIsNotAnonymized`
