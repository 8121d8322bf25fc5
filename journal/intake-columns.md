# Which column holds the ids, and files that are older than a reopening

## The problem

Three ordinary files were erased wrongly by the first release, each with a clean result.

| File | What was erased |
|---|---|
| `subject\|ticket`, separated by bars | The whole line, `cus-1\|T1`, as one id. The customer kept their row. |
| One column headed `email_address` | The heading, beside the real ids |
| A help desk's `Case,Subject,Customer ID` | The titles `GDPR` and `Delete` |

A fourth fault was in what a file means. Sending last quarter's export again erased a customer who had since come back
and been reopened, because the client corrected its guess of the generation and tried again.

## Options for the column

| Option | For | Against |
|---|---|---|
| Guess the best column from its name and its values | No question for the operator | A wrong guess erases the wrong people, which cannot be undone |
| Always require the column's name | Nothing to guess | Breaks every plain list of ids, which is the commonest file |
| **Take `subject` only when nothing casts doubt on it, and otherwise ask for the name** | Plain files still work | A file with `subject` beside `email` now needs `--column subject` |

Doubt comes from another column that could hold the ids or marks a list of messages, or from a value that reads like a
title. Titles with a space were always refused, since an id has none, so only one-word titles had got through.

A bar could not simply join the delimiters. Some login services put one in every id, as in `auth0|1042`, and quoting
each line of such a list is a chore. An operator who names the only column of a file has said that it has one column,
so bars are then part of the id. Commas, semicolons and tabs stay ambiguous even then.

A heading above a plain list is caught in two ways: it is made of words that headings are made of, or it is the only
line with no digit and no `@`. A heading in another language above ids that are all lower-case words cannot be told from an
id. It gives an erasure for which no store held a row, and the result says so.

## Options for old files

| Option | Against |
|---|---|
| Warn in the preview | `--yes` skips the preview, and scripts use `--yes` |
| Compare the file's date with the reopening | A copied or downloaded file has a new date |
| Refuse the whole file | One returned customer would block the rest, and checking first races with a reopening |
| **Send each subject with expected generation 1** | A reopened customer who really asks again needs a second command |

The last needs no new rule in the authority: the expected generation is judged in the same command as the tombstone. A
skipped subject is not silent either. It has its own result, the command exits with 4, and the batch call answers 207.
The batch call keeps its old default, because a program that sends today's requests must not have some dropped.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

The ids are in the column that `--column` names, or else in `subject` or `subject id`. Ids are never numbers, so `007` stays `007`. A row may have 250,000 characters.

A row needs one of the given values in each named column, in any letter case. `*` takes every value, and an empty value takes only empty cells. A subject who has both a chosen row and another, such as a withdrawal, is refused by name until you delete the rows that do not count. The check knows English and a few words of other languages, so filter any other file yourself.

Write a doubtful id that is real as `="1.23E+11"`.

The CSV that Cenotaph writes puts an apostrophe before anything that a spreadsheet would alter. Those are removed again when it reads a file with an `erasure_id` column.
