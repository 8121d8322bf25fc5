# Attaching beside writers crashed a PostgreSQL 18.6 server

## Found by

The first run of the connector's tests on 18.6. All of them had passed on 15.18.

## How it showed

`OnlineAttachTest.rowsThatAreWrittenAndMovedMeanwhileGetTheirOwners` lost its connection in a batch of the back-fill, in five runs of
five. The server had a segmentation fault in `perform_pruning_base_step`, and restarted.

## Cause

It is a bug of the server, since no SQL may crash one. The back-fill looks up and locks each row's parent. That parent was partitioned,
so the server pruned its partitions for each row, while apps updated the same rows. Our guess is that the recheck of an updated row
frees pruning state which the main query goes on using. That is not confirmed: nine small cases with one concurrent update, and no
Cenotaph, did not crash.

## Fix

The connections of `attach` and the agent set `enable_partition_pruning = off` from version 18. The test then passed six runs of six.
The sweep has the same shape of query, so the setting is not limited to the back-fill.

## Cost

On version 18, each of those look-ups probes every partition's index. That was not measured. Apps' sessions are unchanged, and the
fence's triggers look up one row in each statement. Two of the fence's functions make several such look-ups in one statement: the one
that settles a row with several links, and `cenotaph.restamp`. They turn pruning off too, as a precaution. No crash was seen there.
