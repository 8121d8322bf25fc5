# A start lowered the spool's mark, and a second restart lost a confirmed write

## Found by

An independent tester who tried to break the fix of known-15.

## How it showed

Two of three logs were put back by one write, and their spools stayed. The shard stopped, as it should. After the two were restarted once more, it went on without that write.

The same tester went back to 0.2.0 by the runbook but kept the spools, as the page on stores demanded. At the next upgrade a copy stayed out (brk9-4).

## Cause

A copy that starts commits its log again, from what its data holds. Each commit overwrote the mark, so the first start replaced it with a lower one.

In the second case the mark was true: going back had undone confirmed writes. The two pages of the manual contradicted each other.

## Fix

The mark goes back only when the shard has gone on without those writes, which raises `writes_lost`.

The runbook now says to restore the spools as well when going back, once they are empty, and what going back undoes.

## Test

`PutBackCopiesTest.theSpoolStillKeepsThemFromLeadingAfterASecondRestart` fails without the fix. The tester's two scripts passed on a first version of the same rule, and were lost before this one was written.

## Cost

None.

## What failed

The first tests of known-15 missed this because their copies started with empty data, and so committed nothing.

Ignoring a mark whose epoch the log does not know would have let the second case in. It was rejected: a log that is put back to before its last start looks the same.
