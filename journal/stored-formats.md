# Every stored format, as of 0.6.0

This lists each file that a node stores, with the versions that are still read and what each added. [The manual](../docs/formats.md) has the main formats, and the rules for changing one.

## Configuration

| File | Version | Kept in | Defined by |
|---|---|---|---|
| `cluster.json`, `app.json` | 1 | `format` | `ClusterFile` |
| `node.json` | 1. An authority node's has `seal_key`, as does `keys.json`. If 0.2.0 or earlier created the cluster, `init` adds it, or on one machine the first start. A store node's may have its host's `zone`. | `format` | `NodeConfig` |
| `keys.json`, a bundle's host file, the webhooks file, `archive.json` | 1 each. `keys.json` has `next_ca` or `former_ca_pem` only while the CA is being changed, and a webhook has `ca_pem` only if it was given one. | `format` | `KeysFile`, `HostFile`, `WebhooksFile`, `ArchiveFile` |
| `ports.json`, beside `cluster.json`. It has every port that a node has had, so that none goes to another store. | 1 | `format` | `GivenPorts` |
| `heard-commits-1` in a member's data folder. It says how far the member has heard that each copy's log is committed, and from level 6 written, in each of its last eight epochs. Release 0.5.0 reads only the last of the earlier ones. | 1 | The file's name | `CommitFile` |
| `witnessed-archive` in a member's data folder. It holds the archive's folder, or nothing, as the store nodes have witnessed it. | Plain text | | `ArchiveDebut` |
| `former-archive` in a cluster's folder and each bundle. It holds the folder of the last archive that was unset or replaced. | Plain text | | `ArchiveFile` |
| `last-archive` in a member's data folder. It holds the archive folder that this disk last shipped to, or nothing. | Plain text | | `LastArchive` |
| `left-out.json`, in the folder of `init`. It has the stores that the topology no longer lists, so that one can come back as it was. | 1 | `format` | `LeftOutStores` |
| `tokens.json`, a node's saved tokens | 1 | `format` | `SavedTokens` |
| `members.json`, the member list that a node has heard | 1 | `format` | `SavedMembers` |
| `removals.json`, beside an authority node's `node.json`. It has a member list that shows that file to name a removed member. | 1 | `format` | `RemovalFile` |
| `ballot-term`, in a Raft group's log folder. It has the term of the last vote that the member cast outside Ratis. | None | | `RaftMetaFiles` |
| `adding-member`, beside `cluster.json`. It has the name of the node that an unfinished `authority add` began. | None | | `AuthorityEdits` |
| `level.json`, the feature level that a node has heard | 1 | `format` | `FeatureLevel` |

## The authority

| What | Version | Defined by |
|---|---|---|
| The fence log, here and on every store node | 1, in each segment's first line | `FenceSegment` |
| A full segment's cache of hashes (`*.seal`), which is made again if it has another version | 1, in its first line | `HashCache` |
| Each group's Raft folder, with its log in Ratis's own format | 1, in the file `format` | `RatisServer` |
| The fence group's state and commands | 4 to 6, in each snapshot and command. From 4 up it is the cluster's feature level, and each later field is marked with its `since_level`. Versions 1 to 3 are read too. | `FenceState` |
| The audit group's state, signing keys included, and its commands | 2 each. Version 1 is read too. | `AuditState`, `AuditCommands` |
| A backup's zip file | 1, in its manifest | `BackupZip` |
| `archived-in`, in an authority node's data folder | None. It holds only the path of the cluster's folder in the archive. | `ArchivePlace` |
| An archive's `N.commands` | 1, in its first line. The commands in it have their groups' own versions. From 0.5.0 each stretch names the entry before it, and the seal key is replaced by a stand-in, as it is in a backup. | `ArchiveFolder` |

Level 6 changes these things in the state:

- It lists the second agents. A store node that was written off or retired stays among the witnesses until the earlier ones have witnessed that, or `hold confirm` has run.
- A split records when each child first served.
- It has each service's fence, and how far those with a local fence have their guards. A hold may be on an erased subject's kept rows.
- The audit group keeps issued certificates.
- A hosted store may be `sealed`, and may record what it waits for and its own words of evidence.
- A hub's receipts are one change, and stores that confirm the same positions in it share one record.
- A store that has lost writes records which erasures it is known to have swept before the loss.
- A directory that has gone back lacks its identifiers until an operator says that it has them again.

## A store node

| What | Version | Defined by |
|---|---|---|
| Write log segments | 3, in the header. Version 2 adds records of refused writes. In version 3 a frame's checksum covers its segment's number, so that a file can be reused. Versions 1 and 2 are read too. | `SegmentFile` |
| `log/N.journal`, from level 6. After a power cut it alone may have the last frames of the node's logs, so move or restore the log folder only as a whole. | 1, in the first line | `JournalFiles` |
| The log's `history.json`, which also covers the kinds of frame and record, and how idempotency keys are hashed | 3, in `format`. Versions 1 and 2 are read too. | `History` |
| A replica's `reached.json`, and `disk.json` | 2 each, in `format`. Version 1 is read too. | `ServedMark`, `DiskId` |
| A replica's `received/N.log` in its data, the frames since its checkpoint | As write log segments. The files `received/N` of 0.3.0 are read too. | `ReceivedLog`, `FrameRing` |
| A restored replica's `replaced.json`, until its primary has judged the rows that were set aside | 1, in `format` | `ReplacedRows` |
| `backup.json`, `set-aside` | 1 each, in `format` | `Backup`, `SetAsideMark` |
| The spool's `home.json`, the host and folders of the node's last start | 1, in `format` | `NodeHome` |
| The checksum of each of these JSON files | The first field, `crc32c`. A file without one gains it at a start. | `JsonFiles` |
| `log/next-writes`, a rebuilt copy's new log until it takes the old one's place | As the write log | `SeedSwap` |
| The spool's `shard-N-states` and `shard-N-orders`, for a recovery of the authority | 1 each. From 0.5.0 the first may have the copy's own log id. | `ShardMemory`, `OrderMemory` |
| `stamps`, the writes that may be sent again | 2. Version 1 is read too. From 0.5.0 it may have the flag `keys_dropped`, which 0.4.0 ignores. | `StampFile` |
| The spool's `shard-N-confirmed`, how far the copy's log is committed | 2, in the first line. Version 1 is still read. | `ConfirmedMark` |
| Refusals and operators' actions not yet shipped | 1, in the first line | `Spool` |
| `shard-N-left.json`, which a node keeps of a shard that has moved away | 1, in `format` | `LeftShard` |
| `lineage.json` and `owner.json`, which tie a folder to its log's epochs and its shard. An epoch's id is even if copies that kept running vouched for its takeover. | 1 each, in `format` | `Lineage`, `FolderOwner` |
| The authority's newest mark, in the spool's `mark-0` and `mark-1` | 1, in the first line. From 0.5.0 a mark may list public keys. A start also reads the `mark-shard-N-*` of 0.5.0, which go at level 6. | `MarkFiles` |
| `sweeps/journal-N`, `checkpoint`, `purged`, and `modulus`, which says that a split's other half has been dropped | 1 each, in the first line | `SweepJournal`, `ResumePoint`, `PurgeMark`, `HeldModulus` |
| The tag inside every store's progress and purge mark, which names the fence log that they speak of | By its range of positions. A set without one counts until the authority's first recovery. | `HistoryTag` |
| Key-value and queue tables | 1, ending each column family's name. From level 6, a key-value row may hold the place of a borrowed value (`BorrowedValues`). A dead letter's entry is empty until it is known to be logged. | `KeyValueEngine`, `JobTables` |
| Append log segments and indexes | 1, in the header. From level 6, a file of records has version 2 if any of them borrows its value. | `FileHeader`, `RecordReader` |
| Packs of blobs | 2, in the file `format`. From level 6, a pack may be a segment of the write log. | `Packs` |
| Search index | 2, in each commit's `cenotaph.format` | `LuceneIndex` |

The class that defines a format gives its layout. These are the files:

| Folder | Files |
|---|---|
| `log/writes/` | `NUMBER.log` has frames of records, `NUMBER.retired` a dropped segment that waits to be reused, `values/OFFSET` a large value, `history.json` the log's id and epochs, and `purged` the erasures that it is rid of. |
| `log/fences/` | The node's one fence log, into which a start merges any `log/shard-N/fences/` of 0.5.0. It has segments of 262,144 fences. A full one has a seal with its hashes and CRC-32C, so that a start need not hash it again. |
| `backups/NUMBER/` | `backup.json`, and `data/` (or `data-N/` after N scrubs), which opens as a data folder's `current/`. A file `set-aside` marks one that holds rows given up in a repair, and an empty file `damaged` one that is known to be so. From 0.5.0 it has its copy's `owner.json` and `lineage.json`. |
| `data/current/` | `checkpoint`, `purged`, `modulus`, `stamps`, `sweeps/journal-N`, and the engine's own files in `rows/` |
| Key-value | RocksDB, with the column family `rows-1`. `borrowed/` has segments of the write log, and `borrowed-sums` (version 1) their checksums. |
| Append log | `manifest`, `OFFSET.records`, `OFFSET.index` and `OFFSET.keys`, or `OFFSET-N.*` after N rewrites. `borrowed/OFFSET` is a segment of the write log, with values from that offset on. |
| Blob | `format`, `packs/`, and `index/` as for key-value |
| Search | `rows/` as for key-value, and a Lucene 9 index in `text/` |
| Queue | RocksDB, with `jobs-1`, `jobs-by-subject-1`, `dead-jobs-1` and `job-marks-1` |

## An external store

| What | Version | Defined by |
|---|---|---|
| The schema added to PostgreSQL | 5. `attach` upgrades versions 1 to 4 in place, and an agent renews the functions of an earlier release of version 5. `UpgradeTest` and `SameFormatTest` have a dump that each release made. | `Format` |
| The progress that a hub saves in a service | 1, before a colon and the positions in base64 | `MarkedStore` |
| The header `cenotaph` on a Kafka record | None. Another layout would need another name. | `Label` |
| The object `.cenotaph-prefix` under a bucket's prefix | None. Only its presence counts. | `PrefixCheck` |
| A local fence's numbers, which the libraries keep as the guards ` epoch` and ` guarded` | None | `Guarded` |
| A hub's `stores/NAME.json` | None. It is written by hand, and a field is only ever added. | `ServiceAddress` |
| `postgres-rules`, `postgres-erasures`, `postgres-keys`, `postgres-moves` and `postgres-history`, in a PostgreSQL agent's data folder | 1 each, in the first line | `KnownRules`, `ErasureRecord`, `KnownKeys`, `RecentMoves`, `History` |
| The keys added to Redis | 1, in the fence hash's `version`. A lease may lack `lease_began` and `lease_lead`. Data without the seals or `files_purged` opens as if restored and never purged. Data whose `marked_through` is not its `position` was fenced by 0.4.0, and its tombstones count as unswept until its progress covers them. | `common.lua` |

## Documents

| What | Version | Defined by |
|---|---|---|
| Certificates, checkpoints and audit exports | 1, in `format` | `DocumentType` |
| A bench run's history | 3, in its manifest. Versions 1 and 2 are read too. | `Manifest` |

## What 0.7.0 added

Release 0.6.0 passes over all of these, so only the authority's commands wait for level 7.

| Where | What |
|---|---|
| The authority's state | The fields marked `since_level = 7`, and the keys `u` (when a recovery's doubt ended) and `I` (calls by the subjects that share an identifier) |
| A witness mark | `fence_position`, `fence_hash` and `stores_closed` |
| A member's `heard-commits-1` | `HeardCommits.lost` |
| An engine's folder | `flushed`, version 1, in each part. `Checkpoint.flush` says that it must be there, and 0.6.0 drops that field at its next checkpoint. |
| A store node | `shard-N-lost.json`, version 1, in the spool, and `set-aside` in `log/lost-TIME/` |
| PostgreSQL, whose schema stays at 5 | The tables `cenotaph.suspect`, `swept_batch` and `missing_move`, and rows of swept keys in the agent's `postgres-erasures` |
| A service | Optional fields of protocol 1, and rows `kept GENERATION HASH` in `cenotaph_guard` |
| A Kafka commit's metadata | `cenotaph FIRST LAST FROM-TO...`, defined by `Receipt` |
| An Iceberg seal | `store` and `waits`. The hubs' folder may have empty `expired-at-TIME` files. |
| A bucket | The object `.cenotaph-flat` under the prefix. Only its presence counts. |
| Redis's `cenotaph:fences` | The fields `n:SUBJECT` and `logged` |
