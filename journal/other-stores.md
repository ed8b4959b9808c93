# Two stores in one process, and a wiped one

## Another store's credentials and key

To refresh staging, an operator had to merge two key files by hand, and one pair of credentials had to open both stores. It is the agents that read `--from`, and no secret may pass through the control tables.

| Option | Verdict |
|---|---|
| Variables such as `CUTLINE_FROM_KEY_FILE` | Every agent must be restarted, each AWS setting needs a twin, and there can be only one other store |
| A folder of key files, tried in turn | Solves only the key. It cannot say that a plain store is acceptable, and accepting any would let an intruder replace an encrypted one |
| **The name of an AWS profile, in the store's address** | Chosen. It already holds roles, regions and authorities, and takes the key file as one more property |

## Whose credentials

The SDK's default chain goes on when a source fails. With an expired web identity, a pod would use its node's role without a word. Cutline now picks the first source that is set up, as AWS's command does, and
leaves each source to the SDK. The SDK's own STS client ignores the S3 client's proxy and authorities, so Cutline registers one HTTP client for all of them.

## Reading a store as it was

| Option | Verdict |
|---|---|
| Remove the delete markers | Needs the very permission that is withheld, and destroys evidence |
| Copy the old versions to a new bucket first | The recovery waits for a copy of the whole store |
| **A read-only view of the versions at one second** | Chosen. Every command with `--from` gets it, `copy` too. It costs one listing for each object |

Slots are written before the links that name them, and deleted a grace period after. So any one moment of the bucket is a sound store.

## Wrong guesses

- "Object Lock protects the history." A default retention counts from each object's writing, and an image is in use for a week longer than `--retain`. What protects it first is that agents may not delete versions, so `doctor` tries that.
- "Deleting an absent key makes a delete marker, which can be used for that trial." MinIO makes none, and `doctor` told its administrator that versions could not be removed. It now writes the key first, and only a 403 counts as no.

## Trying a server

The directory server, MinIO 2025-01-20 on one drive and SeaweedFS 4.18 as one process have each run a backup, a takeover, `verify`, a rewind and a load. They and S3Proxy 4.4.0 pass the contract tests, except that SeaweedFS
lists `a/b` before `a-1`, which does no harm. **Amazon S3 has not been run.**

To try another server, give it a bucket `backups` and the key `cutline-test` with the secret `cutline-test-secret`. Then, after `scripts/build`:

```sh
mvn failsafe:integration-test failsafe:verify -Dit.test=OtherServerIT -Dstore.endpoint=http://127.0.0.1:9000
```
