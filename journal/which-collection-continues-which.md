# Which collection continues which

**Problem.** A load, a reshard, `movePrimary`, `convertToCapped`, `$out` and a rename between databases each make a new UUID, and no oplog entry names the original.
Four classes guessed it, from three sources, and [they disagreed](bugs/four-rules-for-one-collection.md).

**Options.**
- One yes or no for every caller. That cannot be right: `$out` keeps a collection's indexes and not its documents, and a load the reverse.
- Store each answer as a fact, in place of the recorded renames. An answer can change with a later drop, and needs the logs of two shards, which are recorded apart. Stores of earlier releases hold the renames, so both would have to be read. Not built.
- One pure class that also says how each copy was made. Chosen.

**Decision.** `past/Descent` takes sightings of a UUID under a name, and gives copies with their kind.

| Caller | Sightings from | Kinds that count |
|---|---|---|
| `forget` | The stored log, kept backups, recorded renames | All but `$out` and a rename whose source is in doubt |
| A paused TTL, a deferred index | The last 15 minutes of the oplogs | All but a load and `convertToCapped` |
| A restore's audit | The oplogs since its block | `movePrimary` |
| `undo`, `changes` | The two sides of one change of UUID | `movePrimary`, a reshard |

**Wrong guess.** That this would remove about 600 lines. The four rules were short, and one that knows all their cases is longer than any. Most of the code around them keeps renames beyond the log, which is still needed.
