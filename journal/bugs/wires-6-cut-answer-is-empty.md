# wires-6: Python takes an answer that is cut in its headers for an empty one

## Who found it

An independent tester of the libraries on slow and broken links.

## What was seen

`get` gave an empty value, and `export` no rows.

## Cause

`http.client` takes the end of the stream for the end of the headers.

## Fix

An answer with neither a length nor chunks counts as a broken connection.

## Cost

None.

## Test

`test_an_answer_that_is_cut_within_its_headers_is_no_answer`.
