# ops9-2: stray quotes swallowed rows of a file

## Found by

An independent tester of the operator's tools.

## How it showed

Two rows of a typed file each had a ditto mark in a column of notes. `erase --file` exited with 0, and the second subject kept her rows.

## Cause

The two quotes made one cell of all that lay between them. That is valid RFC 4180, and nothing looked inside a cell.

## Fix

Each line of a row that spans several is also split as if it had no quotes. If it has the header's width, and an id like the row's own in the ids' column, the file is refused.
Ids are alike if both are addresses, or have digits, the same punctuation and about the same length. Any other line that could be a row gets a note.

## Test

Three cases of `SubjectFileTest.aFlawIsNamedByLineAndLeavesNothingToErase`, and `aCellOfSeveralLinesIsTakenAndNotedIfOneCouldBeARow`.

## Cost

A true cell with such a line must lose its line breaks. Swallowed rows whose ids are plain words, or unlike the others, are noted and not refused, because a postal address looks the same.

## What failed

The first version noted every one-word line of a cell, which an existing test caught.

## Later

A note above a hundred lines of results is not read, and the person keeps their rows. In 0.4.0 every line that could be a row refuses the file, and `--multiline-cells` turns the doubtful ones back into notes.

A cell such as `70101;70102` was erased as one id, and both people kept their rows. Any semicolon or comma in an id now refuses the line, unless it is written as `="a;b"`. Refusing every bar too would have refused
whole files of ids like `auth0|12345`, so a bar counts only between parts of one shape.
