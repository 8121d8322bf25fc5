# A service that returns gets its backlog in small batches

## How it showed

The Python library's test of a MySQL service allows 200 calls to `/erase` for 9,000 erasures that piled up. Three runs of CI saw 432, 433 and 409. It showed only if the hub had
the store open when the service went down.

## What failed

The first fix doubled the batch after retries that filled their batch and succeeded. It gave 105 calls after an outage of over 12 s, and 409 in CI with a short one.
Its test paused the store until every back-off had ended, so it could not see the two causes that were left.

- Erasures that failed at different times fall due at different times. A batch then never filled, and so never grew.
- Erasures that a failed pass left untried wait in another line, whose batch stayed at 64. While that line had any, the failed ones went four at a time.

## The fix

Both lines now follow one rule, in `Line`. The batch doubles with each pass, up to 512, and is small again whenever an erasure comes back to the line. A batch that has grown
is filled without regard to back-offs. A pass still begins only when some erasure is due, so a store that stays down gets no more calls than before.

`SagaTest` scripts both causes in manual time, with 9,000 erasures.

| Case | Sweeps before | Limit that is now met |
|---|--:|--:|
| They failed 60 at a time | 62 | 30 |
| Both lines are long | 231 | 60 |

The Python test asserts its limit again. With the service kept up for 10 s before the erasures, so that the hub had it open, one run made 42 calls.
