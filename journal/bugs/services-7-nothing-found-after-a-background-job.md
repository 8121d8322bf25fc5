# `nothing_found` for rows that a background job deleted

Found by an independent tester of hubs and services. A counted store answered `waiting` and deleted three rows. The certificate gave an exact count of 0.

**Cause.** A missing `removed` was read as 0.

**Fix.** Such an answer, any `waiting`, and every answer of an attested store make the count inexact.

**Cost.** A cluster with an attested store no longer reports `nothing_found`.

**Test.** `UnfencedSweeperTest.rowsThatGoOutsideACallLeaveTheCountInexact`.
