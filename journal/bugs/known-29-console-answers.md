# The console called lost answers failures, and could make a change twice

## Found by

The developers, on 0.1.0. I found the repeats while checking each of the console's changes against [authority-1](authority-1-late-calls.md).

## How it showed

In Chromium, with the page's `fetch` made to drop an answer after the node had given it:

- An erasure and a hold that had taken effect read as "did not answer".
- Resuming a file an hour later, by the page's clock, erased a subject who had been reopened meanwhile.
- After an unanswered Pause and someone else's Resume, Pause said "Paused" and did nothing.
- The repeat of a hold that had been lifted meanwhile did not say that it had ended.

With no fault, an erasure that finished after its date showed no date, the link to all refusals asked for one type only, and a refused search
said "Searching…" for ever. Leaving mid-send did not claim that the whole file was sent, by the code, but its message went after 8 s.

## Cause

The page remembered one unanswered call, for ten minutes, whatever it was for. It had no notion of an unknown outcome. The API's list had nothing to tell a late erasure by.

## Fix

Every change goes through `call` in `api.js`, which keeps its key until the call is judged, and reports anything else after a lost answer as unknown.

- Each part of a file is one call for good.
- An erasure, hold, lift, cancellation or token change that is asked for again is the same call, whatever came between. The page reports the state in the answer.
- A store's controls and the confirmation of holds only set something, so each press is a new call.

Unknown outcomes, and the result of a file whose page was left, stay until dismissed. Erasures have a field `late`. The link has no type, and a failed search says so.

## Test

The cases of `ConsoleAnswersTest` from `anErasureThatMissedItsDateSaysSo` on.

## Cost

A reload forgets the unanswered calls, so what is asked for after it is a new request. A list works out each erasure's first completion; not measured.
