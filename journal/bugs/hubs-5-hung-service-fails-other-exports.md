# hubs-5: hung services fail a healthy service's export

## Who found it

An independent tester of recent fixes.

## What was seen

On a hub with 256 MiB, an export of a healthy service failed while others hung.

## Cause

The first fix of [stress-7](stress-7-export-ends-a-hub.md) held its room for a page while it waited for the service. That was noted as a cost, and was a bug.

## Fix

Room is taken only to parse a page that has arrived.

## Cost

Each service that is being exported can hold one unparsed answer of up to 8 MiB.

## Test

`ServiceClientTest`.
