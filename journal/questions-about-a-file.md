# Questions about a file of requests

## The problem

A file cannot show two things: that its last line is whole, and that all its rows ask for an erasure. Release 0.6.0 guessed at both, and a tester erased the wrong person through each ([hunches-1](bugs/hunches-1-cut-off-file-erases-someone-else.md), [hunches-13](bugs/hunches-13-denied-requests-in-unknown-words.md)). Yet an ordinary download has other columns, and many programs end a file with no line end. So the rule had to cost such a file one step at most, and a script had to be able to take that step.

## The options

These were weighed on paper, against the tester's eight files.

| Option | Why not |
|---|---|
| Longer word lists | `Approved by` with a blank has no word to list. |
| Ask only about columns with few values | In a file of two rows every column has few values. A column of notes has many, and one of them may be "Denied". |
| `--where 'NAME=*'` for each column, and an edit of the last line | That is twenty options for a wide download, and an editor for the console's users. |
| One flag that says yes to anything | A nightly script would carry it for good, and the next cut-off download would pass. |
| **One code for the questions that were asked** | Chosen. |

## The rule

`Findings.ask` collects the questions. If a file has no other flaw, they become its flaws, and the file gets a confirmation: a digest of the columns' names, of the values that were shown, and of the unended line. A reading that is given that code takes the file. So a caller that knows nothing of the code still gets no entries.

The first version left the values out, so that a script's code would fit tomorrow's download. That was [wrong](bugs/confirm-1-an-old-code-erases-denied-requests.md). A script that runs every day names each column with `--where` instead.

On a terminal the questions come just before the usual "Erase?", and that one answer covers them. The console shows them with one button. Cenotaph's own columns raise no question in its own lists.

## What remains

The question shows a column's first eight values, and says if there are more. A yes covers those others too, as `--where 'NAME=*'` does.
