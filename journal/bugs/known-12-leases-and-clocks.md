# A lease trusts a clock

## Found by

They were limits in the manual.

## How it showed

In the simulation, a store whose monotonic clock stood still accepted a write after the acknowledgement. On a real Redis, with the lease moved in
place of the clock, a lease that the clock had left opened again when the clock came back. No real clock was stepped.

## Cause

A node timed its lease by the monotonic clock alone, which stops while a machine is suspended. Redis judged each call by itself.

## Fix

- A node's lease also ends when the time of day has moved on by 1.1 leases. An agent hands on no more than that.
- Any Redis call that finds the clock outside the lease ends it for good.
- Reloaded data is [closed at once](agents-6-redis-failback.md).

Two cases are left, and no lease can close them.

- **Every clock that the holder can read is stopped or set back, and nothing runs meanwhile.** To the holder that run is the same as one in which no
  time passed, where it must serve. The authority cannot wait for a dead holder for ever either. A store with no lease, and `withBarrier`, need no clock.
- **A one-copy node is started a second time, on a copy of its folders.** The second lacks whatever the first confirms after the copy was taken, with or
  without a lease. The lease lengthens that time, since serving without asking is its purpose. Making the second wait would save no write.

## Test

`FrozenClockTest.norDoesAFrozenClockIfTheTimeOfDayGoesOn` and `RollbackTest.aLeaseThatTheClockHasLeftDoesNotReturnWithTheClock`. `FrozenClockTest.aFrozenClockMakesALeaseAcceptIt` is expected to fail, and shows the first case that is left.

## Cost

A time of day that jumps forward ends a lease until the next barrier passes.
