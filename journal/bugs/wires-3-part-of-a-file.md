# wires-3: Python's `put` confirms part of a file

## Who found it

An independent tester of the libraries on slow and broken links.

## What was seen

An open file as the value worked until a call was sent again. Then 41,808 of 50,000 bytes were stored and confirmed.

## Cause

`http.client` takes a file as a body, and the second sending began where the first had stopped.

## Fix

A value that is not bytes is a `TypeError`, before anything is sent.

## Cost

An app that passed a file or a string, against the type hint, must read or encode it.

## Test

`test_a_file_is_no_value`.
