# A shard took several epochs when every disk was slow

## How it showed

`TakeoverTest.aShardDoesNotKeepMovingIfEveryDiskIsSlow` passed on its eight seeds, and failed on others. In the simulation every sync took 50 to 900 ms for 20 s.

## Causes

1. **The successor's log could be shorter than the other follower's**, so it claimed an epoch and passed the shard on. A slow primary now yields only to the follower that is in front.
2. **A claimant fell silent while it waited for its disk.** It sent a seal only until that was answered, and heartbeats only once its epoch was in its log.
   The syncs in between took longer than the 750 ms for which the others wait, so one of them claimed too, and then had the same syncs to make.
   The claimant now repeats its seals at every tick until it sends heartbeats, for at most 3 s.
3. **One long wait made an equally slow follower look quicker.** A primary yields to a follower whose syncs take an eighth of its own wait, and that wait may be several syncs in a row.
   The ratio must now hold for 3 s. A follower whose syncs take under 60 ms still gets the shard at once.

| Fixed | Seeds that took more than one epoch |
|---|---|
| Cause 1 | 13 of the first 125 |
| Causes 1 and 2 | 4 of those 13 |
| All three | None of the first 500. In 33 of them the shard moved once. |

## Tests

`SlowDisksTest` runs 40 seeds. Release 0.4.0 had cut them to 30, which dropped two that used to fail. `TakeoverTest.aClaimantIsNotInterruptedWhileItWaitsForItsDisk` covers the second cause alone.
Its mutant is `winner-falls-silent`. The third cause's is `one-long-sync-moves-the-shard`, which `DiskPaceTest` catches. Only one seed in thirty shows it.
A scripted simulation was tried first, and moved the shard in four seeds of eight with the safeguard in place. The reason was not traced; the simulation's waits nest, which may distort a follower's times.

## Cost

A claimant whose disk hangs now holds the others off for 3.75 s, where it was 0.75 s. A hand-over to a follower whose syncs take over 60 ms comes 3 s later.
