# A mutant that could survive by luck

**Seen.** A whole CI failed on another machine, with 435 of 436 mutants caught. `failed-transfer-holds-its-sender` survived there, and had been caught in every run on ours.

**Cause, by reading.** The safeguard frees a sender that waits for room after its transfer has failed. Its test could pass without it in three ways, and the log does not say which it was.

- The failure came before the sender had filled its window. Ratis then notices it by itself.
- Another member was elected, and began a transfer of its own.
- The test's 22 s began when its own thread noticed the failure, and Ratis's 24 s when the chunk was sent. A busy machine closed the gap.

**Fix.** The test fails a transfer only once it sees the sender waiting, and does so in every term. It times one leader's second transfer at the member that receives it,
against 15 s. The safeguard needs 3 s and its absence 24, so the limit is stricter and has room on both sides.

## The others of its kind

A model that wrote none of them read about 120 of the mutants that name a test: those whose method, or whose class, showed threads, clocks or sockets.
The rest were only searched for such words, so a race inside a fixture may remain. None of the races below was seen to happen. All come from reading.

| Mutant | How it could survive | Now |
|---|---|---|
| `failed-hand-over-stays-pending` | The test accepted an election as an answer. | No vote is asked for until the test has seen that nothing is pending. |
| `snapshot-passes-queued-writes` | The first chunk took over a second to arrive. | The second begins once the chunk is answered or waits in `LogRest`. |
| `seed-outruns-fences` | The transfer took over 4 s. | They begin once the copy has opened the backup or waits for fences. |
| `first-read-trusts-the-file` | The first connection took over a second to fail. | A new test counts the attempts at the node. |
| `replica-serves-the-past` | A round of upkeep had to fall between 2 s and 3 s. | The test then waits for one more round. |
| `confirms-before-its-alert` | The copy took over 300 ms to ask for the marks. | They begin once it has asked. |
| `transfer-loses-log`, `transfer-loses-snapshot` | A new leader sent a snapshot of its own. | Such a turn must pass too, and another follows, up to five. |
| `read-skips-confirmation`, `take-skips-confirmation` | The primary gave up while its followers were still closing. | The same. |

A wait for an event goes before the fixed time and does not replace it. `Sleepers.anyIn` tells whether some thread waits in a given method.
`SlowLeaderTest` could fail if the former leader was the last to hear of the election. It now checks at once that another leads, and then waits for that one to step down.

These still depend on the machine, though only on a stall of seconds or on an election:

| Test | What would have to happen |
|---|---|
| `StandbysTest.oneThatLags…` | Its lease of 5 s ends before the check, and the mutant survives. |
| `ReadsAndBlobsTest.aLargeWriteHoldsUp…` | A small write misses its deadline of 3 s, and the test fails. |
| `CleanStopTest`, `PutBackCopiesTest.theMarkThatWentAhead…` | The leader changes by itself just after the test has found it, and the test fails. |
