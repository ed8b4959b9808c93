# Folders, Azure and Google as stores

Cutline spoke only S3. Azure has no S3 API, Google's ignores `If-None-Match` on a write, and a folder needed the directory server, one process that all agents depend on.
Each kind is now one client that sends a request once and sorts its errors. `Stores` puts counting, pacing and encryption around them all.

## The saved address

Settings, approvals and fills hold an address. Release 043c5a38 ignores a field that it does not know, and drops it when it rewrites the row.

| Option | An agent of that release, given `az://backups/prod` |
|---|---|
| A new field `scheme` | Writes to `s3://backups/prod` at Amazon, which may be a stranger's bucket |
| The scheme inside `bucket` | May get `NoSuchBucket`, from which it concludes that erasures need no longer be remembered |
| **An empty `bucket`, and the URL in `prefix`** | Chosen. Run against a folder's address, it sent no request, took no work, and `status` said so |

## A folder

An object is synced under a name of its own and linked to its key, and then its folder is synced. `link` is the fence, as in the directory server, and the two now share `ObjectFiles`. The server's locks reached only one process. A writer now tries again if a delete removes its folder,
and a reader syncs the folder if the file still has two names, which shows that its writer has not finished.

| How to know that it is the same folder | Misses |
|---|---|
| The path exists | An empty mount point |
| A mark that only `init` and `copy` make | A copy of the folder, and a second `init` on another host |
| An id in the mark and the settings | A copy |
| **The mark, and a token that each agent must find and replace** | A copy for up to a minute. It costs each agent a listing, a write, a delete and a control row's update a minute, and a folder that is put back needs `init --take-over` |

No NFS server was run. The mount options follow from how its client caches names, and only the reading of the mount table is tested.

A proxy cannot hold a write to a folder, and a stop at a random moment seldom catches one. `FolderStoreIT` holds the agent's thread at `link` with the JDK's debugger.

## The clients

| Library | Jars | |
|---|---|---|
| `azure-storage-blob` and `azure-identity`, on the JDK's HTTP client in place of Netty | 10 MB | Chosen |
| `google-cloud-storage` | About 50 MB more, mostly for gRPC | Its first download had not finished after 100 s |
| `google-api-services-storage`, the JSON client under that, on the Apache client that S3 uses | 4 MB | Chosen. Google recommends the other for new work |

The two add 14.7 MB to a package that is now 135 MB. The start-up cache loads every Cutline class, which drew about 70 of Google's classes and two of Azure's into each command.
It now leaves those clients out. `cutline list` on S3 then loads none of their classes, and took 1,021 ms of processor time with the jars and 1,017 without
(medians of 11 alternating runs on a loaded machine; the worst were 1,092 and 1,165).
`jdeps` took Azure's jars for modules and failed, so `scripts/package` gives it the libraries as a class path.

Azurite ignores `--blobKeepAliveTimeout`, and hangs up after 5 s. The first stalled upload was therefore lost in the test's proxy, and never refused. The proxy now connects again.

Google lets a name change once a second, so the losers of a race get 429 before their 412. Taken as a pace, that costs `init` a second or so for each race.

## The outside checker

One short run on each kind (`--opening hourly,load --steps hourly --for 20s`, seed 1) found no violation: 22 faults on a folder, 28 on Azurite and 8 on the stand-in for Google.
Each ended with a restore by files into another cluster. Its record of the store's requests, and five of its steps, work only with the directory server.
