# Two reopened customers' first writes deadlocked on MySQL

Found by an independent tester of hubs and services. One of each pair failed with error 1213.

**Cause.** The library ran `delete` inside the write, which locks gaps at `REPEATABLE READ`.

**Fix.** It counts with a plain read after taking all the guards. If there are old rows, it rolls back, sweeps them in a transaction of their own, and begins again.

**Cost.** One count at a reopened subject's first write.

**Test.** `test_two_first_writes_do_not_block_each_other_on_mysql`.
