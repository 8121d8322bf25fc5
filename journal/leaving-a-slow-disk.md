# When a primary gives way to a follower

## The problem

A primary on a slow disk should hand over within 2 s. In the simulation, with syncs of 50 to 900 ms, three seeds of eight never handed over during 10 s of writes, and nobody knew why. A primary that was quarantined also kept its shard, though both followers could have served.

## The cause

The primary counted a tick as slow only while a follower had synced a frame that it had not. That spared a disk which all copies share. But it sees only a stall inside a frame's own sync. If the log's thread stalls anywhere else, the waiting writes are never sent, no follower gets ahead, and nothing counts. The simulation stalls between tasks whenever another task is waiting. A real disk can do the same at a sync mark, a new segment or a side file's rename, though that was not reproduced on one.

## The rule now

A tick is slow if the log's thread has work and its durable offset has not moved. Followers say in each answer how long their own logs have lately taken, and one that stops answering counts as slow for that long. The shard goes only to a follower that takes under 60 ms, or an eighth of the primary's time [for 3 s on end](bugs/copies-14-every-disk-slow.md). A hung primary's time keeps growing, so any working follower qualifies in the end.

Followers also say whether they are quarantined. A primary that has been quarantined for 2 s hands over to one that is not, and a quarantined copy lets the others claim first.

| Eight seeds, in simulated time | Before | After |
|---|---|---|
| Until a follower serves | 1.2, 1.5, 2.3, 2.8 and 2.9 s, and three never | 1.1 to 1.5 s |
| Takeovers in 10 s when every disk is slow | 0 to 2, and 7 in all | 0 or 1, and 5 in all |
| A quarantined primary hands over | 0 of 8 | 8 of 8 |

A write pays nothing for this on the primary. A follower reads the clock twice for each batch. It has not been measured on real disks.

## Wrong guesses

- **That the takeover itself took up to 1.4 s.** The steps took 17 ms. The test could look only when no simulated task was waiting for a disk, so it saw the result a sync or two late. A timer now takes the look. The table's "before" column uses that timer too.
- **That a third of the primary's time would do.** With every disk slow, one lucky sync then moved the shard in all eight seeds.
- **That only syncs need be timed on a follower.** It has the same blind spot as the primary had, so every answer is timed.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

| The primary | A follower takes over |
|---|---|
| Crashes, is stopped, or has a nearly full disk | At once |
| Is frozen, cut off or without power | After 0.75 s |
| Is overloaded, quarantined, cut off from the authority, or on a link that keeps stalling | After 2 to 3 s |
| Takes over 120 ms to sync, while a follower is much faster | After 1.5 to 4.5 s |
| Has a data disk that hangs | After about 5 s |

The follower claims the next **epoch** at the authority, and has the other copies refuse the old primary's writes. The copy whose log holds every write that may have been confirmed then leads, once a second copy has that log.
Clients send it their writes from its claim on, and it keeps them until it serves. So a takeover needs the authority, and a needless one costs only a pause. Primaries spread out again afterwards.
