# A folder that later releases must open

## The problem

Every stored format has a version, but each test wrote and read with the same code. A change of layout that forgot its
version, or a library upgrade that could not read its own old files, would pass them all.

## Options

| Option | Why not |
|---|---|
| A golden file for each format | It misses the libraries' files, and what ties files together: a checkpoint's place in the log, a backup's progress, a node's incarnation |
| Build the last release in the test, and let it write | It needs that release's dependencies for ever, and doubles the build |
| **One packed cluster folder, opened on real processes** | Chosen. It is 46 MB unpacked, mostly preallocated logs, and about 220 KB packed. |

The script that writes it uses only the command line and HTTP, so it depends on none of a release's classes.

## What got in the way

- A Raft snapshot takes 50,000 commands, and no setting lowers that. The script runs a recovery of the authority instead,
  which leaves one in both groups, and then goes on so that a log follows it.
- The plan was to give the unpacked cluster free ports, as other tests do. But Ratis keeps its members' addresses in its
  log, so the test uses the original ports, and changes only the folder's path in the configuration.
- Backups expire after seven days, so the test would have begun to fail a week later. The kept stores keep theirs for 63 years.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

| It holds | In these states |
|---|---|
| Each of the five engines, and a replica | Rows in tables, rows in the write log alone, a deleted row, a 2 MB blob, an acknowledged job, and backups that predate three erasures |
| From 0.3.0, two shards with three copies each | A takeover, and a copy that has missed a write and an erasure |
| Subjects | Live, erased and purged, erased, reopened, held with a waiting request, and erased but not yet swept by one store |
| Both Raft groups | A snapshot, and a log after it |
| Audit and proof | Refusals, a refusal and an action still in spools, replaced signing keys, and a certificate, checkpoint and export |
| From 0.5.0, an archive | A backup and the commands after it, from each authority node |
| Tokens | One created and one revoked. These and the keys guard nothing but this folder. |

`KeptFolderTest` starts real processes on each archive and checks all of that. It stops each of the three copies in turn, and reads from the others. It then restores every store from its old
backup, checks the rows again, lifts the hold and writes. It also recovers a lost authority from the archive of 0.5.0. It listens on ports 29400 to 29442, because a Raft log names its
members' ports. It does not cover PostgreSQL, Redis, deployment bundles, webhooks or a restore from the authority's zip file.
