# A heading passes for an id, and some ids cannot be erased

## Found by

The developers, who had written both into the manual as limits.

## How it showed

`kunde` above `ann` and `bob`, in a file with no named column, was erased as an id. And a row in PostgreSQL whose subject has a
space, a letter outside ASCII or over 128 characters raised an alert, but no erasure could name it.

## Cause

A file of one column does not say whether its first line is a heading. Ids are 1 to 128 printable ASCII characters in the fence log,
every store and every path.

## Fix

The usual heading words of seven more languages are refused, and so is a first line that is unlike the rest. A heading in yet
another language, above ids that are themselves plain lower-case words, cannot be told from an id by any reader: the same bytes are
a right list for another company. The preview shows it, and it erases nobody unless a customer has that id.

The audit trail already wrote an invalid id as `invalid:` and its URL encoding. That is now the subject's name in requests too. The PostgreSQL connector
turns it back at its edge, so the fence and the sweep compare the stored id, and indexes serve them. The API's refusal of the plain id says so.

The empty id is `invalid:`. A fence takes the place of a padding row with its id. A database that is not `UTF8` is asked whether it can store the id, since a fence that
it cannot store would close it.

Left open in 0.3.0: a name of over 128 characters, and bytes in a `SQL_ASCII` database that are not UTF-8, which the driver cannot send.

## Test

The `kunde` rows of `SubjectFileTest`, and `InvalidIdsTest`, in which `aLongOneHasAName` is expected to fail.

## Cost

A list that begins with a customer called `kunde` needs the line `subject` above it.

## What failed

Requiring a header in every file would close the first half, and break the documented list of one id a line.

Wider ids were rejected after reading their uses: the fence log, the shard hash, four engines and Redis's keys all take a character for a byte. A hash would name a long id,
but no index leads from it to the rows. Nor can a scan stand in: a fence is installed
under the stored id, which a database with no such row, as after a restore, could not work out. It would then accept a late write. There are more long ids than names, so
the fence itself would have to go by hashes, in every policy, trigger and record of the connector. That was not built.

## Ended in 0.4.0

In PostgreSQL, a `CHECK` constraint refuses an id that no request could name, and `attach` refuses a table that holds one. The sections
above describe the connector before [owners were stored on the row](../postgres-stamps.md), and some of their tests have been
[replaced](../postgres-tests.md).

Tests: `InvalidIdsTest.oneThatIsTooLongForANameCannotBeStored` and `InvalidIdsTest.bytesThatAreNotUtf8AreNamedAtAttachAndRefusedAfterIt`.
