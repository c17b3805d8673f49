# A slow completion or an invalid listing failed a build on S3

**Found by** a tester of the S3 store, against a mock that follows Amazon's reference: a `CompleteMultipartUpload` that
sends a space every 5 s, and a listing with status 200 and half of its XML.

**Causes.** The stall timeout was libcurl's minimum rate of one byte per second. A listing was parsed after the retry loop.

**Fix.** A request stalls only if no byte moves during the timeout. A listing that does not parse is repeated like any
transient error.

**Cost.** A server that sends one byte per timeout holds a request for as long as it does so.

**Tests.** `test_build_waits_for_a_response_that_white_space_keeps_alive` in `tests/test_s3_errors.py`, and
`S3StoreTest.RepeatsAListingWhoseXmlIsInvalid`. Amazon S3 itself was not tested.
