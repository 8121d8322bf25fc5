# A second person got the first one's made-up ticket

## Found by

An independent tester of the console and the weaker stores.

## How it showed

Two people were erased by address in the console, with no ticket typed. Both erasures had the same one.

## Cause

The console wrote the ticket that it made up into the form, where it stayed.

## Fix

A made-up ticket belongs to one look-up, and never enters the form.

## Cost

None.

## Test

`ConsoleWeakerStoresTest.eachPersonWhoIsFoundByAddressGetsATicketOfTheirOwn`, in a real browser. It failed without the fix.
