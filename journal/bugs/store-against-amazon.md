# The store's client against what Amazon documents

Found by a model that wrote none of the code, by reading. None was run against Amazon. The tests use a mock on loopback.

| How it would show | Cause | Fix | Test |
|---|---|---|---|
| A bucket with versioning is throttled after weeks | Every agent wrote and deleted one key each minute | 4,096 keys, chosen at random. A write with no delete would be refused, and so prove less: a full store refuses it too | `ReadinessTest` |
| `copy --as-of` takes thousands of requests to start | Its walk of the top level paged through those versions | `EarlierStore` passes over `probe/` | `AmazonRepliesTest` |
| `doctor` passes a bucket that archives the backups, and the failed read blames the credentials | Only expiry rules were looked at | Transitions are a problem, and `InvalidObjectState` has its own advice | `AmazonRepliesTest`, `BucketFindingsTest` |
| A fenced holder reports an outage | A server may refuse a large upload at its headers and hang up | After a reset, the key is looked up | `AmazonRepliesTest` |
| `copy --to-endpoint aws` writes to a local server | With no endpoint, the SDK obeys `AWS_ENDPOINT_URL` | `copy`, and `init` of a new store, refuse | `AwsSettingsIT` |

Agents and readers still obey that variable. Refusing there would stop the backups of whoever has relied on it, and ignoring it would send their data to Amazon.
An archive tier of Intelligent-Tiering is no lifecycle rule, so `doctor` does not see it.
