# Two kinds of throttling were taken for faults

Found by a model that wrote none of the code. With a store that served 20 requests a second, `copy`, `verify` and `export` failed within 5 s if it refused the rest with Google's 503, or with S3's `KMS.ThrottlingException`.

**Cause.** Throttling was known by a list of codes. Any other 503 was a passing error, which gets four quick tries and lifts the pace.

**Fix.** Every 503 is throttling, on every kind of store, and so is any S3 code that ends in `ThrottlingException`. A longer list was the other option, but a proxy's 503 has no code, and nor has a reply to `HEAD`.
The cost is that a dead store behind a proxy is given up after 5 s, and not after 0.4 s. A 500, 502 or 504 stays a passing error, although Google counts those among the signs of too fast a rise in load.

**Tests.** `CloudContract.soIsAny503` and `StoreFaultsIT.aLimitOnRequestsFailsNone`.
