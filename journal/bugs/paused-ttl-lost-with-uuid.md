# A paused TTL was lost when its collection got a new UUID

Found by a model that wrote none of the code. After `--keep-ttl-paused` or `--as`, a `movePrimary`, a resharding or a rename into
another database made `resume-ttl` find nothing. The index stayed plain for good.

**Cause.** A pause names a UUID, and one whose UUID had gone was ended as that of a dropped collection.

**Fix.** Before such a pause ends, the last 15 minutes of the oplogs are searched for the collection's copy (`Successors`), which gets
the same pause. `resume-ttl` first sees to that, or waits for an agent to.

| Command | What shows its copy |
|---|---|
| A resharding | A rename from a collection that is named after the old UUID |
| A rename into another database | A rename from the server's temporary name, just before the original's drop |
| `movePrimary` | A namesake that was created before the original's drop |

**Other ways.** Following the name alone would expire the documents of a collection that was dropped and made anew with a plain
index. `config.changelog` has these commands, but a plain replica set has no such table. `fromMigrate` marks the drop of a `movePrimary`
on 8.3 and not on 7.0.

**Test.** `NewUuidIT.aPausedExpiryFollowsACopyAndNoMereNamesake`.
