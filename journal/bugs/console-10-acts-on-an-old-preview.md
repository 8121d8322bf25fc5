# The console acted on, and told of, what was so at the preview

## How it showed

| The operator | The console |
|---|---|
| Checked a file, took a name out of it, saved it, chose it again and pressed Erase | Erased the old list |
| Pressed Erase after a hold had been lifted | Said that the hold would delay the request, and erased at once |
| Opened an erasure whose subject had been reopened | Said "None so far" of refusals that the certificate counted |
| Searched the audit trail for "Write refused", as the table spells it | Said "No event matches" |

## Cause

The page dropped its preview on the field's `change` event. Chromium fires `cancel` when the same name is chosen again. The warnings were kept from the preview. The page and the
certificate each had a rule of their own for which refusals belong to an erasure.

## Fix

Listening for `cancel` too would have missed a file that is saved and not chosen again. So the page reads the chosen file before and after its dialog, and compares the bytes. It asks again
about held subjects at both moments too. A hold can still end in the moment between that question and the erasure, as it can just after any request.

The audit search takes `refused_by`, which uses the certificate's own rule. No list of event types exists to check a filter against, so after an empty result the page asks whether any event
has that type or store, and says so if none has.

## Test

`ConsoleCurrencyTest`.
