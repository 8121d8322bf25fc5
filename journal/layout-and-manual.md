# Grouping the modules, and cutting the manual

## The problem

A reader of the first release met 22 sibling folders, classes named `Rhythm`, `Post` and `Later`, three classes each called `Session`,
`Segments` and `Records`, and 38 pages of manual with about 46,000 words. A third of those words described past runs.

## The modules

They are grouped by who touches them: `api`, `fence`, `server`, `store`, `connectors`, `tools` and `testing`.

| Choice | The other option | Why |
|---|---|---|
| Move folders, and keep artifact and package names | Rename those to match | `examples/notes` imports `dev.cenotaph.http`, so users' code does too. The price is that `server/runtime` builds `cenotaph-http`. |
| No POM for a group | One aggregator for each | It would add seven files that do nothing, and seven artifacts to install. |
| `workloads/` stays at the top | Put it under `testing/` | Users pass those files to `cenotaph bench`, and the release archive has them at that path. |
| Move first, before the bug fixes | Move once they were done | The move touches every path, and there would have been no later moment with no other work open. |

Classes were renamed by a script that skips comments and strings. Replacing every word would have turned sentences that begin with
"Records" or "Later" into nonsense. Variables and comments needed a second pass by reading.

## The manual

It is now one page for each thing that a reader comes to do. The first cut had about 22,000 words, before the new features were added.

| What was in it | Where it went |
|---|---|
| Runs, with their commits and machines | `measurements/`, unchanged but for links. The manual has one table of current figures. |
| The fields of each HTTP call | The OpenAPI file, which every node serves and a test holds to the truth |
| Each command's options | Its `--help` |
| The list of mutants and invariants | The mutants' own first lines, and `world/Promise` |
| The engines' tuning | The journal entries that had chosen it, and the constants' comments |

Three tests read the manual: its exit codes, its metrics, and its commands for checking a signature with OpenSSL.
