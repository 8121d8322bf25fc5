# Every change names the one generation that it ends

## The problem

A caller that has lost an answer asks again, sometimes days later. If an operator has dealt with the subject meanwhile, the repeat must do
nothing. Three rounds of fixes ([authority-1](bugs/authority-1-late-calls.md)) narrowed this and left four ways in:

| Call | What its repeat did |
|---|---|
| `POST /v1/erasures` with no key, from the token that had reopened the subject | Erased the returned customer |
| `ANY_GENERATION` in the client, or `"skip_reopened": false` in a batch | The same |
| Any erasure from the 0.2.0 client, which answers a mismatch with the generation that it was told | The same |
| `reopen` with no generation | Lifted a **later** tombstone |

The last was on no list. It was found by reading, when the first three were traced to one cause: the call did not say what it meant to end.

## The options

| Option | Outcome |
|---|---|
| Guess from the token, the ticket and the key | This was 0.3.0. A repeat and a second request can be the same bytes, so each guess failed one of them. |
| Require an idempotency key | Rejected on paper. A retry that draws a new key is a new request. |
| Have the server pin the generation when the call arrives | Rejected on paper. The repeat arrives after the reopening, and pins the wrong one. |
| **Default to 1 for an erasure and 2 for a reopening** | Chosen. A first erasure and a first reopening work as before, and everything else must say a number. |

The default is applied in one place, `Operations`, for HTTP and gRPC alike. The state machine still reads 0 as "any", because logs that earlier
releases wrote are replayed.

`erase --include-reopened` sends the previewed generations. With `--yes` there is no preview, so it sends generation 1, and then once more names the
generation that came back. That is the one path on which a rerun can erase a returned customer, and the flag says so. The console erases a reopened
subject only if it has previewed them.

## A stall that was found beside it

A batch that named one subject 10,000 times, after 600 reopenings, held the state machine for 30 s. The judge read the subject's whole history for each
line, to learn only its last entry. `FenceLog.latest` reads that entry alone, and that seemed enough. On a busy machine the batch still got 503, and held
others for 7.6 s. The index grew its answer by one element at a time, so a look-up of a subject with 1,200 fences copied 5.8 MB, on store nodes too.
It now doubles the array, and a batch looks each subject up once.

## What it costs

Programs that erase or reopen one subject twice must change. Three tests that asserted the old guesses now assert the refusal.
