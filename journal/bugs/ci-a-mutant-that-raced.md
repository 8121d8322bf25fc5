# A mutant that could survive by luck

**Seen.** A whole CI failed on another machine, with 435 of 436 mutants caught. `failed-transfer-holds-its-sender` survived there, and had been caught in every run on ours.

**Cause, by reading.** The safeguard frees a sender that waits for room after its transfer has failed. Its test could pass without it in three ways, and the log does not say which it was.

- The failure came before the sender had filled its window. Ratis then notices it by itself.
- Another member was elected, and began a transfer of its own.
- The test's 22 s began when its own thread noticed the failure, and Ratis's 24 s when the chunk was sent. A busy machine closed the gap.

**Fix.** The test fails a transfer only once it sees the sender waiting, and does so in every term. It times one leader's second transfer at the member that receives it,
against 15 s. The safeguard needs 3 s and its absence 24, so the limit is stricter and has room on both sides.
