# callers-9: `put_many` failed once the main thread had returned

**Found by** an independent tester of the apps' clients.

**How it showed.** A program started its workers and returned from its main thread. `put` worked, and `put_many` raised "cannot schedule new futures after interpreter shutdown".

**Cause.** It used a `ThreadPoolExecutor`, and Python closes all of those when the main thread ends.

**Fix.** It starts plain threads, and the caller's own thread is one of them. Catching the error and falling back was rejected, since that makes two paths of which one is hardly ever run.

**Test.** `test_batches_go_on_after_the_main_thread_has_returned`.

**Cost.** Threads are started for each wave of calls, and not once for all. A wave of one call now needs none. Neither was timed.
