# HEAD answered 200 for anything, and the number 0 was a role (also guards-9)

## Found by

Two independent testers, of the clients and of guards and stress.

## How it showed

`HEAD` gave 200 for an erased row, and with no token. `"role": 0` made an operator's token.

## Cause

Javalin answers `HEAD` on a `GET` route by itself. Jackson reads a number as an enum's ordinal.

## Fix

`Routes` registers each `GET` handler for `HEAD` too. Exports answer it with 405, so that none is audited that sent nothing.
`Json` refuses numbers for enums.

## Test

`HttpServerTest.headIsJudgedAsGetIs` and `aNumberIsNoRole`.

## Cost

None.
