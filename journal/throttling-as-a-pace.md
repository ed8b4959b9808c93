# Throttling is a pace

**Problem.** S3 answers 503 SlowDown above about 5,500 reads a second. The SDK tried a call four times, and one call that ran out of tries ended the whole build, load, backup or copy.
With 10 reads a second, a restore by files of 300 MB was not done after 480 s and 30 new starts. It takes 34 s if the excess reads merely wait. A model that wrote none of the code found this.
The full-size rehearsal had missed it, because its stand-in store made reads wait. It now refuses them.

| Option | Outcome |
|---|---|
| 60 tries in the SDK | 38 s. But a dead store would take minutes to notice, and each new kind of store would need the same again |
| A rate that is cut by a share at each refusal, as in the SDK's adaptive mode | Not built. A few percent of stray refusals would keep the rate near nothing, and one rate for all would let throttled images hold up the log |
| **A limit on the calls under way, for each verb and prefix, in which a refused call keeps its place** | 34 s: 269 reads served, 378 refused, no new start |

The limit falls by one for each call that is refused, and rises by a tenth and 1/n for each that is served at once. It needs no measure of the store's rate.
Giving up goes by what the store serves, and not by a count of tries. Other errors still get four tries, and lift the limit, so that no queue has to time out call by call.
A store that says SlowDown to everything was at first noticed after 30 s if it had just been serving, where it had been 7 s. A flat 7 s would fail a process that others crowd out of a small limit.
So only a call that was sent after a refusal and served now earns the 30 s, and before giving up at 5 s one listing asks whether the store serves anything.

Listings are asked for a page at a time. With the SDK's retries off, a refused page would have sent the listing back to its start.

## What failed

A full backup of 150 MB under one upload a second, which the two logs alone would use up, showed two more faults.

- Pauses that doubled with each try let new calls starve the oldest. One log stored nothing for 72 s. The pause now depends only on how many calls are under way.
- The watchdog took a wait of 9 s for a hang, and ended 15 attempts in 200 s. The image took 53 uploads of chunks. A refusal now counts as a sign of life, since the call has limits of its own.

After both, no attempt was ended and the image took 21. It was still not done in 200 s: the store served 195 uploads, and the logs took over half of them.
Once [a link took several chunks](commit-behind.md) it was done in 125 s, with 122 uploads, of which 56 were the logs' links. Nothing gives a backup priority over the log, whose delay is what a disaster would lose.

Retention used to try refused deletes again, eight times around the store's own tries. That is gone. Its longer pause after a refusal stays, as it leaves room for the log:
4,200 deletes at 5 a second take 14 simulated minutes either way, with 151 to 197 refusals against 7,300 without the pause.

With reads of runs limited, on the same data, one run each:

| Command | Reads a second | Served, refused | Seconds |
|---|---|---|---|
| `copy` | 3 | 31, 105 | 12 |
| `verify` | 3 | 119, 555 | 39 |
| `export` | 3 | 68, 191 | 23 |
| A load | 10 | 57, 27 | 7 |

`PacedStoreTest`, `RequestPaceTest` and `StoreFaultsIT` check it. Nothing was run against Amazon.

## What each call does

| The store | Each call |
|---|---|
| Throttles, with a 429, any 503 or a throttling error of its own | Goes on at the store's pace, with fewer calls at once. Reads and writes have separate paces, as do each group's log, layers and images |
| Throttles everything | Fails after 5 s, or 30 s if the store had been serving some calls and refusing others. A single key that is always refused fails within 2 minutes |
| Breaks the connection, cuts a reply short, times out, or answers 409, 500, 502 or 504 | Is tried four times |
| Gives any other error | Fails |

When a call fails, the job that made it gives up its lease, and is resumed from saved progress. A try may take 10 s plus 1 s for each 256 KiB (2 minutes for a whole-object
read), and ends after 30 s of silence. On a slow link, large reads and uploads take turns.
A read that is far slower than its fellows is sent a second time. Every upload carries a CRC32, so the store turns down a body that changed on the way.
