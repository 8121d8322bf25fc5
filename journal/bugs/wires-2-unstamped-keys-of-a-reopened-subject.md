# wires-2: the patrol deleted a reopened subject's new Redis keys that another client wrote

Found by an independent tester of the libraries and the Redis connector.

Ann was erased, reopened and held. A plain client set `user:ann:cart`. Her export lacked it, the patrol deleted it, and her old erasure gained a lapse.

**Cause.** A key with no stamp counted as generation 1.

**Fix.** The data dates such keys. A tombstone leaves a mark beside the fences, and a whole sweep removes it. With no mark, a reopened subject's unstamped keys have the present generation.
A snapshot that has the erased keys also has the mark, or lacks the tombstone, so a restore is still swept. Tombstones that 0.4.0 installed count as marked until the saved progress covers them.

**Cost.** Two more round trips for each sweep.

**Its limit.** Such keys were deleted once if Redis joined or lost its fences, or if they were written before [the sweep that follows a reopening](doors-1-stale-key-outlives-a-reopening.md) ended. They are now [kept until an operator answers](hunches-20-reopened-subjects-redis-key-is-deleted.md).

**Why the rest was left.** A plain `SET` leaves no date or generation. Take a key that is written just before a reopening, and one just after, while the agent is away. Redis holds the same bytes in both runs, and the first must go. The same holds for a server that joins with an erased key or with a new one. Keeping the key until someone is asked would show erased data to the client that reads it. A cache can fill a lost key again, so it goes.

**What failed.** Always counting such keys as current would have kept restored ones for good.

**Left to try.** Such keys could be renamed out of the app's pattern until an operator dates them. That was worked through, and not built. These are the obstacles:

- A key that is put back may be wrong, since the app may have deleted or replaced it meanwhile. A `DEL` of the absent key leaves no trace.
- A key that was written under the tombstone would be set aside too, so a complete erasure would lapse at an ordinary reopening.
- The fences may be lost again, so every sweep and count would need a further pass for such keys.
- The agent's user of 0.4.0 may not run `RENAME`.

**Tests.** `OtherClientsTest.aKeyFromAfterAReopeningIsNotTakenForAnErasedOne`.
