# Logins and TLS

## Problem

Operators have URIs that work in `mongosh`, with `tlsCAFile` and `tlsCertificateKeyFile`. The Java driver accepts those options and
ignores them: it wants a key store and system properties. And a user made through mongos cannot log in to a shard.

## Choices

| Question | Options | Chosen |
|---|---|---|
| PEM files | Java key stores; JDK 25's PEM decoder, which is a preview; a library | Ayza, with Bouncy Castle, loaded only when a URI names a file. Key stores would also change what the S3 client trusts |
| Roles | The built-in `backup`, `restore` and `clusterMonitor`; a list of actions | A list. The built-in `restore` can create users, so every agent would be as good as `root` |
| Shards | One run for each shard's administrator; the key file | Both. Many clusters have no user on their shards |

The list was written from the commands that the code sends, and corrected by running `SecuredClusterIT`, which passed on 7.0, 8.0 and 8.3.

## What the test found

- A restore edits views with `applyOps`, which needs a privilege of its own. Without it the restore failed in its last step,
  after live data had changed. A restore now checks the agents' level first. The check looks for one telling action, so a
  home-made role can still pass it and fail later.
- `verify`, run by a user who may not read data, retried for 86 s and then succeeded, having compared nothing. It now fails at once.
