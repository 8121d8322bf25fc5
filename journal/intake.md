# Reading a file of subjects

## The problem

Nearly any text without a space is a valid id: `customer_id`, `1.23E+11`, `a,b` and `Total` all are. So validation
catches almost none of a spreadsheet's damage, and an erasure cannot be undone. There are two ways to be wrong. Erasing
text that was never meant as an id may hit someone else. Dropping a line leaves a person unerased while the ticket is
closed.

## The rule

Where a line has two readings, stop the whole file, name the line and say how to write each reading. Where it has one,
accept it without fuss. Say what was skipped. A file with a flaw yields no entries at all, so no caller can erase its
good half by mistake.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which delimiter? | The one that makes `subject` a cell of its own | Counting delimiters: a title or a note full of commas outvotes the header |
| No header? | One id a line; a line with a delimiter is ambiguous | Taking the first column: it may be the ticket |
| Lines above the header? | A title, unless the subject column there could be an id | Skipping them all: sorting a sheet moves the header into the middle |
| A heading under another name? | A list of likely words, and a first word that is unlike the ids below | The list alone misses `Kundennummer`. Neither catches `kunde` above `ann` and `bob`; only the preview does. |
| A real id that looks mangled? | Write it as `="1.23E+11"`, which spreadsheets also read as text | An option that turns the doubts off for a whole file |
| 16 digits that end in 0? | Doubted only if every long number in the file does | Doubting each: a tenth of honest 16-digit ids would stop the file |
| Where does the parser run? | One Java module, which the console reaches by a call | A second parser in JavaScript, which would drift |
| Interrupted? | Send the file again; erasing is idempotent | A stored batch job: more replicated state for the same result |

An apostrophe keeps a cell from running as a formula, but `'=x` is itself a valid id. So the writer also guards a leading
apostrophe, which makes the guard reversible, and the reader removes guards only in a file with our `erasure_id` column.
Guards also follow a semicolon or tab inside a cell, for a spreadsheet that splits there. A seeded test sends 20,000 ids
made of such characters through both. No real spreadsheet program has opened these files yet.

## What was found

Two samples were rewritten in 64 ways and given to `erase --file --dry-run`. 59 gave the expected result and 4 were
rejected (two empty files, a header alone and a NUL byte). One was misread: in a list pasted with its Markdown fence, the
closing three backticks became a subject. Borders are now doubted.

All timings are single runs on a shared machine with a load average of 185 to 260 on 32 cores, with 4 stores.

- The wrong guess was that erasing would be the slow part. 100,000 ids were acknowledged 9.6 s after the command
  started, and then looking each one up for its result took 23 s. Listing the partial erasures instead, a thousand a
  call, brought the whole command from 34 s to 15 s. From the console, acknowledging took 3.6 s.
- The preview counts about 200 subjects a second, so 100,000 would take eight minutes. The command now counts 5,000
  before it asks. A call that counts many subjects in one visit to a store would lift this.
- The command was killed once its bar showed 30,000. Run again, it reported 40,000 as already erased and 60,000 as new,
  and the cluster had one erasure for each.
