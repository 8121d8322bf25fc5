# `webhook add` took a port above 65,535

## Who found it

An independent tester of requests.

## What was seen

The command saved `http://127.0.0.1:80800/`, to which nothing can be delivered.

## Cause

`java.net.URI` does not check the range of a port.

## Fix

The command refuses it.

## Cost

None.

## What failed

The check is not in `Webhook` itself, because a node whose file already has such an address would then not start.

## Test

`CenotaphTest.aWebhooksPortMustExist`
