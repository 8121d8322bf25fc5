# A service that returns gets its backlog in small batches

## How it shows

The Python library's test of a MySQL service allows 200 calls to `/erase` for 9,000 erasures that piled up. Three runs of CI saw 432, 433 and 409. It shows only if the hub had
the store open when the service went down.

## What failed

Doubling the batch of retries that succeed gave 105 calls after an outage of over 12 s, and 409 in CI with a short one.

## Still open

By reading, erasures that a failed pass left untried wait in another line of `Exceptions`, whose batch is still 64. Short back-offs may also keep a batch from filling.
The test checks everything else first, and then reports an expected failure if the limit was passed.
