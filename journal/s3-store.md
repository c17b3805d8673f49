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

The response to `HEAD` has no body to tell a missing key from a missing bucket, so `GetObjectInfo` lists
one key instead.

The client has run against MinIO and a scripted server only, not against Amazon S3.

## Servers that ignore If-None-Match

The first design listed the key before a conditional write. Two builds that reached the write together
both succeeded, with different content under one name.

| Option | Result |
|---|---|
| Read the key back after the write | Rejected: the first writer can read before the second writes |
| Also send Google's `x-goog-if-generation-match` | Rejected: it covers one vendor, and could be tested only against a mock |
| Refuse such a server | Safe, but it breaks stores that work with one writer |
| Always take a claim (write an object, then list) | Safe, but four more requests for each takedown, and a killed controller blocks the next one for a minute |
| Test the server once per process, and take a claim only if it fails the test | Chosen: one more request per process on a conforming server |

With random backoff alone, two writers whose requests stay in step could withdraw forever, so the lower
claim key stays and only the higher one withdraws.

## Credentials

`aws-c-auth` implements the whole chain, but Debian 12 does not have it, and a build must work without
conda-forge. Its default chain also ends at the instance metadata service, which Lockstep must not contact
unasked. The four sources are a few HTTP requests on libcurl. Role chaining and single sign-on are left to
`credential_process`; a profile that needs them is refused, because falling through would sign as another
identity.

The libraries were compared again after the chain had misread profiles and a hung `credential_process` had blocked
takedowns:

| Library | Source | Why the release cannot carry it |
|---|---|---|
| `aws-c-auth` 1.0.0, with five more `aws-c-*` libraries | conda-forge | The README's build must work on Debian 12 alone. An optional dependency would leave two chains to keep equal. |
| `awscrt` 0.16.8 | Debian's `python3-awscrt` | A Python extension; `apt-cache search aws` shows no C or C++ development package. |
| `botocore` 1.29.27 | Debian's `python3-botocore` | Every server would need Python. It remains available through `credential_process`. |

So the chain stays. A renewal runs on its own thread, and a caller waits for it only without valid credentials, for 5 s at a
time. `timeout(1)` ends the process and its children, even if the server has exited by then; a timer in the server would
not. A profile's endpoint, `services` section and session name take one lookup for S3 and STS, and keys and their token
come from one file. The chain has run against mocks only.

Object Lock needs an upload checksum. `x-amz-checksum-sha256` would be free, since the digest exists, but it
changes the multipart protocol and older servers do not know it. `Content-MD5` works everywhere.

## Retries

Retries are bounded by time and not by count, because a stalled attempt takes 10 s and a refused one
takes none. Servers retry for 2 s, since they have peers and their own loops. A build retries for a
minute, since it has minutes of work to lose. Each received byte restarts the period of a download.
