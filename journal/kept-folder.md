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
