# The marks of commits: what makes a lost write known

## The problem

A disk that is put back with its spool looks sound, so only another machine can know that a confirmed write is gone. The authority's members keep a *mark* of how far each log is committed.
0.5.0 made a write wait until a majority had synced its mark. It was careless at the other end, where the marks are read: [history-4](bugs/history-4-late-member-is-never-asked.md) and
[history-5](bugs/history-5-second-crash-wipes-the-mark.md) each lost a write with no alert.

## The promise

1. **Leave evidence.** Before a write is confirmed, a majority of the members has synced a mark that reaches it. A lease may waive this during an outage.
2. **Look before confirming.** A copy confirms nothing in an epoch until it has compared its log with the shard's marks from a majority, asked after that epoch began, and any loss that it found is committed, with its alert.
3. **Look everywhere in the end.** It asks each other member until that one has answered, and compares those marks too.
4. **Keep the evidence.** A member forgets a mark only when a copy says that its loss is on record, or after eight later epochs of the same copy. A copy sends no mark before its first comparison.

So a lost write is reported as soon as a serving copy of its shard reaches any member that still has its mark.

Nothing here says when a mark is sent, or that it is of a commit. From 0.6.0 a primary with followers [sends it ahead](one-round-of-syncs.md), so that a log which ends short of it shows a possible loss and not a sure one.
Rule 1 is `HeardAnswers` and `CommitNews`. Rules 2 and 3 are `LostWrites`, which alone compares and alerts, over `MembersMarks`. Rule 4 is `CommitMemory`.

## How many marks are enough

Two of three members have a mark. If one of them is put back, a majority can be that one and the member that never had it. So only all three are enough to *rule out* a loss.

| Option | Why not |
|---|---|
| Wait for every member | One member that is down for good would stop every copy's start and every takeover. |
| Have a restarted member fetch the others' marks before its answer counts | It needs both others. With one down for good, any restart of a second would stop all starts, since no member can tell that its disk is old. |
| Have every member sync each mark | One slow disk would slow every write. To go on without it after a while is today's rule again. |
| Raise an alert whenever a member is missing at a start | Nearly all would be false, and operators would learn to ignore the true one. |
| Replicate each mark through Raft | It is a commit for each round of writes, and needs a leader. The once-a-second record already does this as often as it can be afforded. |

So a majority is enough to go on, and nothing short of all is enough to stop asking. The price is that an alert can be late, and writes are confirmed on the shorter log meanwhile.
That harms nothing more, because the alert never stopped the shard. A loss stays silent only if every disk that knew of the write is put back or gone for good: the copies' and two members'.

## Marks go by epoch, and by shard

A member kept two marks for a copy, this incarnation's and the last one's. A later start pushed the evidence out. It also compared incarnations by number and not by era, and a recovered authority gives numbers again,
so a new start's lower marks were ignored while they counted as synced. Adding the era would have been a second patch. An epoch's id is random, so marks now go by that, and incarnations play no part. Eight fit the sector.

A copy used to hear only its own marks. But a follower's marks are never waited for, and the primary that left the evidence may not return. A copy now hears the marks of all its shard's copies, and asks again at each takeover.

A first design had copies acknowledge every mark that they had compared, so that members could delete it. A follower that is behind cannot judge a mark, though, and deleting another copy's mark is not atomic with saving one's own.
Only lost marks need deleting, so that a restart ends the alert. A member that misses that word raises the alert once more.

## The window with no leader

The authority's Raft record of a log's end keeps a copy *out* if it is put back further than that. It needs a leader, and barriers do not, so the window of "about a second" has no bound while there is none, or on a lease.
We weighed stopping confirmations when the record grows old. That would make every write depend on the leader, to turn an alert into a stop. The manual now says what the window is instead. `DiskIdentityTest` freezes the record in its tests of the alert.

## Cost

The first write after a start or a takeover waits for at most one more barrier, and the copy asks before any write comes. While a member is down, each copy that has yet to hear from it sends one round a second to all. Speed was not measured.

Members of 0.5.0 send only a copy's own last mark, and copies of 0.5.0 read only that, so a mixed cluster keeps what 0.5.0 kept.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

A shard's only copy stays out if its log has lost confirmed writes, until you repair it. It can tell because its spool notes every commit,
and the authority records the log's end about once a second while it has a leader. A store of over 20 shards is recorded less often.

If the log and the spool go back together, and the authority's record is no later, the copy serves and raises a `writes_lost` alert. The alert can come late if a member of the authority is down.
Have the apps repeat their writes from just before the crash, and restart the node to end the alert.
With three copies, the alert may say only that writes *may* be lost. If the primary lost power while another copy stopped too, and no disk was put back, none was.
Erasures in that shard no longer say `nothing_found`, unless they are known to have been swept before the loss.
