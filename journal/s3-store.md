# The S3 client

## Problem

The store needs five operations on S3, from Debian packages alone, and must never report an outage
as a missing blob: that would reject a good version.

## Choice

Debian 12 has no AWS SDK for C++, and libcurl 7.88 can sign requests. It signs the URL as given and
does not add `x-amz-content-sha256`, so the client sorts and encodes the query and sets that header.
The header holds the real digest and not `UNSIGNED-PAYLOAD`: one more hash of each upload lets the
server refuse a damaged one. Uploading through MinIO on loopback, a refresh of 3.0 GiB was built in
16 to 31 s on a loaded machine, against 27 s with a directory, so parts are sent one after another
and only shards run in parallel.

## Assumptions checked against the S3 API documentation

| Behaviour | Consequence |
|---|---|
| `CompleteMultipartUpload` can fail inside a 200 response | Every body is checked for `<Error>`, and the upload starts again |
| A conditional write gives 412 if the key exists, and 409 in a race | 412 is `ALREADY_EXISTS`; 409 is repeated |
| A missing key gives 403 without `s3:ListBucket` | The permission is documented, and 403 is never `NOT_FOUND` |

Two more precautions: the response to `HEAD` has no body to tell a missing key from a missing
bucket, so `GetObjectInfo` lists one key instead; and since older servers do not honour
`If-None-Match: *`, a conditional write checks for the key first.

The client has run against MinIO and a scripted server only, not against Amazon S3.

## Retries

Retries are bounded by time and not by count, because a stalled attempt takes 10 s and a refused one
takes none. Servers retry for 2 s, since they have peers and their own loops. A build retries for a
minute, since it has minutes of work to lose. Each received byte restarts the period of a download.
