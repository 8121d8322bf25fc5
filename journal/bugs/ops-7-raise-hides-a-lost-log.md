# A raise hides a lost log (not shown again)

## Found by

An independent tester of the operator's tools. Only the script's name survives.

## How it showed

It did not, on real nodes of 0.2.0 or of this release. Three one-copy stores were raised while they stayed out: one without its log, one wiped, and one
put back. On 0.2.0 each was seen to stay out through the raise and a restart, and to serve only after `accept-loss`. A fourth was repaired first and then
raised. On both releases, the certificate for a subject whose only rows were lost did not say `nothing_found`.

## Cause

None was found. By reading `CopyLog`, an only copy joins the others once its log has proved current, and no new copy may lead before that.

## Fix

None.

## Test

None was added.

## Cost

None.

## What failed

The loss of the log in the middle of a raise was tried only by copies-1's script. The four stores shared one certificate, so a wrong answer by one
alone would not have shown.
