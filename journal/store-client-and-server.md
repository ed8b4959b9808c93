# A lean S3 client, and our own directory server

All figures are single runs of `StoreBenchmark` on loopback, on a 32-core machine shared with other builds and clusters (load 6 to 10).
Differences under about a third are within what that noise gave: the same 1 KiB PUT took from 2.2 to 3.4 ms between runs.

## Why a server of our own
Earlier probes of SeaweedFS 4.18 and S3Proxy 4.4.0 showed no fsync in 20 PUTs, so neither keeps an answered write through a power cut.
S3Proxy stays as the independent check: the same contract suite passes against it, the directory server and the in-memory fake.

The order is: write a temporary file, fsync, hard-link (the atomic create-if-absent), fsync the folder, answer. A gap in that order
came up while writing it: between the link and the folder's fsync, a retry could meet 412, read the object back, and report as saved
something that is not on disk yet. So the link and the fsync run under a lock on the key, which reads take too. No power cut was tried.

## Signing
Over plain HTTP the SDK hashes every body with SHA-256, even with payload signing turned off, and the server must hash it again.

| PUT 16 MiB | 1 at once | 8 at once |
|---|---|---|
| The SDK's signer (SHA-256 at both ends) | 200 MB/s | 939 MB/s |
| Headers only, with a CRC32 header | 374 MB/s | 1,962 MB/s |

We sign headers only (`HeaderSigning`; the other row is the same code without the `putAuthScheme` line). Sending no checksum at all was
rejected unmeasured: a bit flipped on the way would be found only by a later read, after the backup had been marked done. What is
given up: a CRC does not stop someone who can rewrite plain HTTP on purpose. HTTPS or encryption does.

## Finding a chain's tail
LIST with `max-keys=1` reads the names in one folder and the attributes of two files: 7 ms with 5,000 keys, against 0.44 ms for a GET.
That is slower than expected, and linear in the folder's size. An index in memory would make it constant, but would go wrong when an
operator copies files in or removes them, so it was not built. It is the first thing to try if chains are left to grow long.

## Whole-object timeouts
A socket timeout does not cover a blocked write, so each try also has a deadline that grows with its size. A test holds one PUT for
ever, and the call succeeds on its second try after 10 s.
