# callers-3: `Workers` made dead letters of jobs that never ran

**Found by** an independent tester of the apps' clients.

**How it showed.** The concurrency was 400, and the executor needed 5 s for that many jobs, with a visibility of 2 s. In 40 s about 630 jobs became dead letters with no handler started, and nearly 5,000 waited in the executor.

**Cause.** 0.6.0 let a job that hangs give up its slot, and timed that from the take. So jobs that only waited for the executor gave theirs up too, and each visibility added another 400.

**Fix.** A job's slot is timed from the start of its handler. A job that waits keeps its slot, since no further job could begin either.

Dropping a waiting job unrun once its visibility is over was proposed, and rejected on paper. The take has counted a delivery by then, so five such drops make the same dead letter. A job that runs late is still acknowledged.

**Test.** `WorkersTest.aJobThatWaitsForTheExecutorKeepsItsSlot`.

**Cost.** If hung handlers hold every thread of the executor, the workers take no more jobs, and leave them to others.
