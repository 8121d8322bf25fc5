# Hash-linking the audit trail

## The problem

An auditor must be able to tell offline that an export has no gap, edit, reordering or truncation. The trail lives in
two Raft groups, and the link must not slow 50,000 refusals/s or 100,000 erasures/s. The fence log already had a chain,
but over subjects and generations only: stores hold that log, and do not know who asked.

## Where to hash

Only the chosen option was built.

| Option | Against it |
|---|---|
| In each state machine, as entries are applied | Every member pays, on the thread that acknowledgements wait for. There would be a chain for each log, and a new field in two snapshot formats. |
| A Merkle tree, for proofs of single entries | The requirement is whole exports, and a proof of one entry does not show that a search left none out. |
| **In the background, from committed entries** | An entry is unsealed for up to 5 s. |

The leader of the audit group reads what the four logs have gained, hashes it onto one chain, signs, and commits the
checkpoint only if it follows the last. So any node can seal on demand, and a race costs only the loser's work. The
fence group's commands and state did not change.

An export joins stored checkpoints with entries read afresh, which is what makes a changed disk show. Recomputing the
hashes at export time would have signed whatever the disk said.

## What to hash

The exported line's own bytes. Canonical JSON was the first idea, as for certificates, but it rounds numbers to doubles,
and a refused write's generation is whatever 64-bit number the client sent: two different events would have had one
hash. Bytes also keep the verifier ignorant of event types. The price is that the rendering is now a stored format,
which `AuditTrailTest.theLinesKeepTheirFormat` pins.

Truncation needs a signed end, since every prefix of a chain is a chain. The header names the last checkpoint.

The registry's entries were ordered by time, which was harmless in a listing. Under a hash, a clock that steps back
would have reordered sealed lines, so they now go by revision.

## Searching by store, type and time

An index row for each event would add to the write path, where a refusal already costs one row. Instead the sealer,
which reads every entry anyway, records the stores, types and range of times of each 16,384 entries. A search skips the
zones that cannot match. A binary search on time would be wrong, because spooled refusals arrive late. Zones do not help
when every zone has one match; then a page stops at 50,000 entries and hands back a cursor.

## Figures

All on 8 cores of a shared machine, at a load average of 30 to 45. `measurements/features.md` has the searches.

- 100M refusals went into one node in 8.4 minutes, 200,000/s, with the sealer running. The checkpoint asked for at the
  end came within seconds. There was no Raft in this run, and no run without the sealer to compare it with.
- One subject's events from those 100M: p99 12 ms warm and 38 ms with the page cache dropped. In the first 1,000 calls,
  straight after the load, p99 was 45 ms and the slowest 190 ms, over the target of 100. The ids were short
  (`cus-123456`); with UUIDs, 90M events took 7,592 MiB (`audit-layout.md`).
- 1M erasures in 10.4 s on three nodes: the sealing threads used 1.2 s of CPU and the loop that reads for them 0.3 s, of
  47.6 s in all.
- Exporting those took 10.4 s. The guess was that each page of 1,000 fences waits for the leader; pages of 10,000 gave
  6.8 s, so that was a part of it. Sealing renders the same lines in 1.2 s, and the rest is not explained.
