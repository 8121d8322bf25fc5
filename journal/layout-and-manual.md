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

## Seven pages rewritten for 0.6.0

A reader who was new to the project could not follow `recovery.md` or `stores.md`. Each bug fix had added its exception, and the rule was never stated. The pages on recovery, the archive,
stores, members, requests, brakes and proof had about 14,000 words, and now have about 8,700. No sentence was compressed for that. Three kinds of text went.

| What went | Where it is |
|---|---|
| Refusals whose message says what to do: most of `recover`'s, `authority remove`'s, and the 13 kinds of bad line in a file | The messages, and [intake](intake.md) |
| How the engines are tuned, and how a purge rewrites each kind of file | [Key-value](key-value-and-queue.md), [append log](append-log.md), [blobs](blobs.md), [purge](purge.md) |
| Which store nodes count as witnesses | The manual's `architecture.md`, which had it too |
| How a recovery merges each kind of state | [The plan](recovery-plan.md), and the table below. The manual says only what an operator will notice or must do. |

A lone disk may end in changes that no majority saved. A recovery counts one as committed if a snapshot, a store's mark, an audit log or a later change shows that it was.
It settles the rest without asking, since each has a side that loses nothing:

| The change | After the recovery |
|---|---|
| Placed a hold, or revoked a token | It stands. |
| Ended a hold | The hold is in force, unless the subject's erasure stands. |
| Made or cancelled a held request | The request waits, behind one more hold. Cancel it if it is not wanted, and then lift that hold. |
| Retired a store, wrote off a disk, declared a spelling or steered sweeps | It is left out. Repeat it if it is wanted. |

A change of members waits for a majority to apply it, so that any majority of the earlier members has one that knows of it. It waits for the store nodes, so that they would expose
former members on old disks. It waits out the longest lease, because only the members that granted a lease know of it.

## The whole manual rewritten for 0.6.0

With the new features, the README and the manual had 69,400 words by `wc -w`, and the goal was 45,000. The sentences were already short, so the words had to come from whole facts.
Each was kept if a user must act on it before anything fails, or if nothing would tell them of it afterwards.

| What went | Where it is |
|---|---|
| The list of commands, and what their options do | `--help` |
| Most of the list of HTTP calls | The OpenAPI file. The manual keeps the rules that the calls share, and the calls that an app needs. |
| Second and third tellings, such as the rules for `delete` and `count` in each library's page, and a hub's settings file in each connector's | One page each |
| Remedies that a refusal or a fault gives itself | Those messages |
| Inner workings, tuning and rare cases | A last section, "Details of 0.6.0", in the matching files of this journal, and [the list of formats](stored-formats.md) |

That last row is about 17,000 words, some of which repeat a rule for context. So most of the saving is a move, and the project's text as a whole is not much shorter.

`promises.md` changed only in its links, and `faults.md` only in its opening, because every case there bounds a promise. Where another page repeated such a case, it now links there.
The table of metrics was cut and then put back, since a test checks each name in it against a running node.

A script listed every name in code type that the old pages had and that the new pages, `--help` and the OpenAPI file lack. That found the types of a subject column, the metrics of certificates and the names of the standard stores, which went back in.

### A first reading

A model that had seen none of the code or the journal read the README and the pages on concepts, architecture, operation and reference. No person has made this test.
It explained a write, an erasure and a recovery, and then compared that with the comments of the classes behind them and with a real recovery. It found no error in the three accounts.

It then followed the manual once, on the quick start's cluster of three members and one store node.

| Task | At first reading |
|---|---|
| A store is down | **The page misled.** It opened with "Erasures are still acknowledged", but `erase` exited with 5, since the only witness was down. The exception was in the section's last paragraph, and the table of exit codes called 5 an unknown outcome. Both now say so at once. |
| An erasure is stuck behind a paused store | It worked as written. |
| Restoring a store | The three commands were refused, since a new node has no backup. The page's remedy for that worked, and so did the commands after a `backup`. The reader had to guess which folder to move. |
| Recovering from two lost disks | It worked. The reader had to guess what starting a node "empty" takes, and whether to give `--wait`. The example did not say that `hold confirm` asks a question. |
| Replacing one member's disk | It worked as written. |
| `cenotaph demo` | All 26 checks passed, in 65 s. |

The runbook used "bundle" before anything defined it, and the glossary lacked holds and brakes. A recovery's "notes" were not explained, and no page said that an export's values are in base64.
Those are mended. "Drain" still means both a step of the saga and the emptying of a node.

The reader then went through the text that had moved here for the pages that users need, and through the old sentences that a script found nowhere else. These facts went back:

- The format versions that each release added
- That a local fence needs feature level 6
- That a recovery leaves erasures waiting for a service that only a hub remembers, and may forget a chosen hub
- That the next purge deletes the remains of a lost log
- The statuses that go with `cut_off`, and that a standby agent fails `/readyz`
- That `store lease` overrides the topology for good
- What a directory must resolve, and how a weaker service recognizes a repeated request
- That an attestation's reference is kept for good, and that exports need `--without` an attested store that offers none
- PostgreSQL's `40001` when no connection is spare, and how far a sequence jumps
- How to replace a lost hub

`testing.md` said that each of CI's scripts has a hundred ports, but many have fewer. It also left out two of the models, and several kinds of stage.
