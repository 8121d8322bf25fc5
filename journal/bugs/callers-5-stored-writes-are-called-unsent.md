# callers-5: stored writes were called "Not sent"

**Found by** an independent tester of the apps' clients.

**How it showed.** Both followers paused while one call had ten writes of one subject. Nine got "Not sent, since an earlier write failed", and were stored, in Python and in TypeScript. An app that repeats such writes doubles rows or jobs.

**Cause.** Since 0.6.0 a subject's writes share a batch. The batch left them in doubt, the first then failed alone, and the rest were ended with the text for writes that had never left.

**Fix.** A write is unsent only if it has no idempotency key yet, since it gets one with its first sending. The others say "In doubt". `Unavailable.unsent` tells the two apart, so that no app has to read the text.

**Test.** Two cases of `sdk/client-cases.json`, which both libraries run: "a write in doubt holds back the rest of its call" and "a write in doubt holds back its subject's later ones".

**Cost.** None.
