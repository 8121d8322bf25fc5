# A renamed column escaped anonymizing once another took its name

## Found by

An independent tester of the PostgreSQL connector, who worked as an app.

## How it showed

The erasure was complete, and the old column showed.

## Cause

Rules knew such columns only by name.

## Fix

Each rule's columns are recorded by number. A replaced one is a fault, and `attach` refuses until the old one is listed or dropped. See [the
rule](../postgres-rules-after-migrations.md).

## Cost

None beyond that attach.

## Test

`ReplacedColumnsTest.anAnonymizedColumnThatIsPutAsideIsAFaultEvenAfterARestore`.
