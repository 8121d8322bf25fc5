# late-1: a primary takes a follower that has just stopped back into the set

**Seen.** [A test of three copies](ci-races-store.md) once waited for a shard that had stopped, just after it had seen a follower leave the in-sync set.

**Cause.** A follower's answers and the news of its end come on different connections. Any answer marks it as connected (`FollowerState.heard`), so one that is read late undoes the news.
The follower then counts as keeping up until it has been silent for a second.

**Effect.** If the primary stops in that second, the shard waits for its return, even once the follower has started again. Nothing is lost.

**Fix.** A connection also closes while its process lives, so a later answer must be able to bring the follower back. When one closes, the primary numbers a new round of heartbeats. That process counts as connected again only once it has echoed this round.

**Cost.** One more heartbeat at each close.

**Test.** `LeaderTest.aStoppedFollowersLateAnswerDoesNotBringItBack`, which was expected to fail.
