# One sick authority node silenced the page for rows that came back

## How it showed

With promtool, a node that had just died delayed `CenotaphErasedRowsCameBack` by about 55 minutes, and one that was cut off silenced it.

## Cause

The rule took the smallest rise among the nodes, so that a node which catches up with old lapses would not page.

## Fix

It takes the rise of the largest count. Using the leader's series would have paged when a rebuilt node became the leader, and said nothing while there was none.

## Test

`examples/prometheus/alerts-test.yml`.
