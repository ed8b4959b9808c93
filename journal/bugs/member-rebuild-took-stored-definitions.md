# A rebuilt member lacked definitions that no log has

Found by a model that wrote none of the code, on a cluster, in two ways.

- After a rolling build of a unique index, and before the next backup, the rebuilt member lacked the index. Once elected it took a duplicate. The backups then never noticed the index, as they look for one that every member has.
- After `collMod` had allowed a time series' buckets to mix types, the member lacked that flag, and a query on it missed a measurement.

**Cause.** The member's definitions came from the store. That is right for a restore, but a member must equal its primary.

**Wrong guess.** The first fix copied only the storage settings of time series. The index showed that the cause was wider.

**Fix.** The seed lists the primary's catalog at its own oplog entry, and builds that. If the two sides do not have the same collections, it leaves the member to an initial sync.
Documents that were changed on standalone members remain unseen, as in any backup.

**Tests.** `PeerCatalogTest`, and the `collMod` in `MemberRebuildIT`.
