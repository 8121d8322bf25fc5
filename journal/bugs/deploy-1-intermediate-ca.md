# deploy-1: the Python and TypeScript libraries reject an intermediate CA

## Who found it

An independent tester of deployments.

## What was seen

Every call failed with "unable to get issuer certificate".

## Cause

OpenSSL takes a trust anchor that is not self-signed only with its partial-chain flag.

## Fix

Both libraries set that flag. The company's root is still not trusted.

## Cost

The TypeScript library needs Node.js 20.18, which added the option.

## Test

Each library's test of a company's intermediate CA, beside its shared cases.
