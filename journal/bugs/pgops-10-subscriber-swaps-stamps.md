# A subscriber took one link's stamp for another's

## Found by

An independent tester of the PostgreSQL connector, who worked as its administrator.

## How it showed

With its publisher's very file, a subscriber took an owner for a mention, and showed her row after the acknowledgement.

## Cause

Stamps are named in the order in which links came, and a subscription matches columns by name.

## Fix

`attach` writes each link's column names into `cenotaph.swept`, which every publication already carries. A subscriber's agent closes a table
whose names differ, and `attach` there takes the publisher's. Naming stamps by their links was rejected, since apps write `cenotaph_owner`
by name.

## Cost

Such a subscriber needs one more `attach`. The table's policy compares the names too, so that it is closed before the agent's next survey, and while the names have yet to be copied.
That costs each statement on a table with shared rows one call, which on a subscriber reads the rules.

## Test

`PublishedLinksTest.theSubscribersTableIsClosedUntilAnAttachTakesThePublishersNames`.

`itIsClosedEvenBeforeTheAgentsNextSurvey`, in the same class, covers the policy.
