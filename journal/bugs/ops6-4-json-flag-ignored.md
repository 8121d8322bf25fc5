# `certificate --json` and `public-key --json` did not print one line of JSON

## Found by

An independent tester of the operator's tools.

## How it showed

They printed an indented certificate, and PEM text.

## Cause

The commands that fetch a document heeded the flag only when they wrote to a file.

## Fix

With the flag and no file, a certificate is one line, which still verifies. A key is `{"pem": ...}`, and a page `{"html": ...}`.

## Test

`CenotaphTest.aCertificateAndAKeyAreEachOneLineOfJsonIfAsked`. With the flag ignored again, it fails on the certificate's number of lines.

## Cost

A script that passed `--json` and read PEM must drop the flag.

## What failed

Nothing.
