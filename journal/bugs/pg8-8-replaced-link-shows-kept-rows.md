# Replacing a table's link brought an erased subject's kept row back

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

A table with `keep` got a new subject or join column. The owner filled it with an `UPDATE`, and the file named it in place of the old link. The update had not reached Ann's hidden row, which was now nobody's. The app read her passport number.

## Cause

`attach` looked only at the new rule's joins, and only at rows where those were not null. Nothing looked at a link that the file had dropped.

## Fix

`attach` refuses while a row has a dropped link and no other. If the old column has gone, it refuses for any row with no link in a table that keeps rows, once someone has been erased. The ways on are `attach --after`, which reaches hidden rows, listing both links, and `accept`.

## Test

`ReplacedLinksTest`, and the tester's script.

## Cost

One read of the table at an attach that drops a link.

## What failed

A fault, as for other ownerless rows, was rejected: it keeps the erasure partial, and shows the row.
