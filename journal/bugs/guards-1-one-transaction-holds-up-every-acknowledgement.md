# One open transaction holds up every later acknowledgement

It was a known limit of the local fence (k6). A transaction that stayed open for an erased subject blocked that subject's guard, and every later erasure got 503.

**Cause.** Guards were set in order, and the authority knew only how far they had come.

**Fix.** If a batch fails while the store answers, the hub sets it aside and goes on. It tries such batches again in halves, and reports them with how far it has tried. The authority keeps the erasures that are guarded out of order, and acknowledges each by its own guard. `guarded` in the database stays before the first blocked one, so no new process is vouched for until every guard is there. It needs feature level 7.

**Test.** `LocalFenceTest.oneOpenTransactionHoldsUpOnlyItsOwnSubjectsAcknowledgement`.

**Cost.** Each try of the blocked guard holds the store for 2 s, so a later acknowledgement can take that long. Webhooks, checkpoints and the times on certificates still go in order. After ten seconds the service's processes ask the gate, until the guards have caught up.
