# A promoted standby stayed closed for four minutes if the old primary was frozen

## Found by

A tester of the connectors.

## How it showed

The URL listed both servers. With the old primary paused and the standby promoted, live writes still got `CE003` after 60 s. One probe opened after 248 s.

## Cause

One timeout of 120 s applied to the control connection, and then again to the handshake with the frozen host.

## Fix

A handshake may take 8 s, and an answer on the control connection 15 s. A claim, and a standby's copying of erased keys, keep the 120 s.

## Test

`FrozenServerTest`.

## Cost

A server that stalls for 15 s makes the agent connect and claim again. A `socketTimeout` in the URL now applies only to the handshake.

## What failed

Nothing.
