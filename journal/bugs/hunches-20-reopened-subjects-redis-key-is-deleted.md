# hunches-20: a reopened subject's new plain Redis key was deleted

**Found by** an independent tester who ran the project's own leads. [The earlier fix](wires-2-unstamped-keys-of-a-reopened-subject.md) had named it as its limit.

**How it showed.** The agent was stopped, Ann was reopened, and a plain client set a key of hers. The agent deleted it when it came back.

**Cause.** Until a pass had been through the data, a reopened subject's key with no stamp counted as old. Nothing in Redis shows its age.

**Fix.** Such a key is in doubt. No sweep or patrol removes it, and it fails the subject's count and export until `cenotaph redis reopened-keys` calls it old or new. The answer is a field of the fences for that generation, so a restore to before it asks again.

| Option | Why not |
|---|---|
| Delete only when the agent saw the reopening arrive | It is still a guess, and wrong for a key that a sign-up writes during the pass. |
| Date keys by `OBJECT IDLETIME` | Reads and loads reset it, and it is not kept under an LFU policy. |
| Rename keys out of the pattern | The app loses a new key all the same, and one that is put back may be stale. |
| **Keep them and ask** | Chosen. Services and PostgreSQL do the same. |

A count that fails is retried in halves, and each half would cost a pass over the database. So `DoubtfulKeys` remembers one key for each such subject, and looks at that first.

**What failed.** At first the patrol passed over such a key in silence. On a real cluster the erasure was then partial with no reason given, so the patrol now fails for that subject.

**Tests.** `OtherClientsTest`. It replaces the tests that asserted the deletion, among them that of [doors-1](doors-1-stale-key-outlives-a-reopening.md).

**Cost.** A plain client's stale key now stays until the answer, where that client can read it. The erasure shows a lapse even if the answer is `new`, and the patrol runs at its hurried pace until then. After Redis loses its fences, each reopened subject with such keys needs an answer, and the cache stays closed for the six failed attempts that make an erasure partial, which took 5 s in one run.
