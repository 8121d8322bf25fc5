# A first `up --wait` waited in silence for another host

## Found by

An independent tester of the fix of [quorum-1](quorum-1-first-bundles-found-a-second-authority.md), which caused it.

## How it showed

One host had the whole authority and a store, and another had a second store. `up --wait` on the first said nothing for 75 s, while the second had yet to start.

## Cause

A new cluster now waits for every node of its built-in stores. Only an operator's request got that reason.

## Fix

After 20 s, `up --wait` names the nodes on other hosts that take no connection, and says that a new cluster needs them. The manual says to run `up` everywhere first.

## Cost

The wait itself stays. A script that waits on such a host before it starts the next one fails after five minutes, where it used to work.

## Test

`FirstStartTest`.
