# Replacing a table's link brought an erased subject's kept row back (pg8-8 and pg8-11)

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

A table with `keep` got a new subject or join column. The owner filled it with an `UPDATE`, and the file named it in place of the old link. The update had not reached Ann's hidden row, which was now nobody's. The app read her passport number.

The same happened with the file unchanged, when the new column took the old one's name. And a new join gave her row to the next holder of her address.

## Cause

`attach` looked only at the new rule's joins, and only at rows where those were not null. Nothing looked at a link that the file had dropped.

## Fix

`attach` refuses while a row has a dropped link and no other. If the old column has gone or been replaced, it refuses for any row with no link, once someone has been erased. When the links of a table that keeps rows change, it also counts the hidden rows under both rules, and refuses if the new one hides fewer. The ways on are `attach --after`, which reaches hidden rows, and `accept`.

## Test

`ReplacedLinksTest`, and the tester's three scripts.

## Cost

Up to three reads of the table at an attach that changes its links, one of them under the locks.

## What failed

A fault, as for other ownerless rows, was rejected: it keeps the erasure partial, and shows the row. The first version looked only for nulls under a changed file, and the same tester had two ways past it within minutes. A second tester found that the count skipped a table whose rows stay only because kept ones refer to them, and any attach with no whole fence to count by: an upgrade, a repair or `--after` (brk11-1). Those now refuse a new join in such a table, which takes an attach of its own. That first refused a parent's renamed column too, as `KeyReuseTest` showed, so a join by the same columns to the same table does not count as new. The count also took a row that joins nothing for a hidden one, though it shows (brk11-5, `orToNobody`).
