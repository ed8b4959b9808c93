# Bugs, by cause

Each is under its main cause. The grouping is model-labelled, from the names.

## The cluster and a store disagreed after a move, a copy, old disks or a bucket put back

- [A backup that the store had as done was reported as failed after a change of endpoint](abandoned-backup-fails-after-new-endpoint.md)
- [An agent wrote the log to a store of its own](agent-logs-to-another-store.md)
- [After a move to another Azure account, one agent logged to the old one](agent-stays-on-the-old-account.md)
- [A bucket that was put back under a write lost seconds that the oplog still had](bucket-goes-back-under-a-write.md)
- [A clone that was taken during an undo kept the lock for good](clone-keeps-undo-lock.md)
- [A clone put its own backups into the original's store](clone-takes-the-store.md)
- [A clone that held the whole log took the store](clone-holds-the-whole-log.md)
- [Commands took any folder at the path for the store](commands-take-any-folder.md)
- [`copy` mixed two histories after the bucket was put back](copy-follows-bucket-put-back.md)
- [`copy` overwrote the only other history](copy-follows-disks-put-back.md)
- [`copy` into a folder of the store made the store unreadable](copy-inside-the-store.md)
- [`copy` never mended an object that had changed in the copy](copy-keeps-changed-object.md)
- [One flipped bit made a whole copy unreadable](copy-lacks-stand-ins.md)
- [`copy` onto the store itself said done](copy-onto-itself.md)
- [A run of `copy` that outlived a move destroyed the live log](copy-outlives-move.md)
- [`restore --from` a copy restored a time that the cluster had withdrawn](copy-restores-a-withdrawn-time.md)
- [Disks of different moments, and a copied shard that takes the original's place](disks-of-different-moments.md)
- [`prune` on old disks applied their shorter `--retain`](early-prune-on-old-disks.md)
- [A finding in a new store's first backup withdrew every time of the old store](first-finding-withdraws-the-old-store.md)
- [`restore --from` planned from one store and loaded another](from-reads-another-store.md)
- [`init` undid a withdrawal or an exclusion that was made while it ran](init-undid-a-decision-made-meanwhile.md)
- [A killed `copy` offered withdrawn times](killed-copy-offers-withdrawn-times.md)
- [A killed `init --store` stopped each agent at its next restart](killed-move-stops-agents-later.md)
- [A label was lost in a move to a copy whose log was far behind](label-lost-in-a-slow-move.md)
- [One lost object of a kept backup stopped `copy` for good](lost-kept-object-stops-copy.md)
- [The log stayed off after `init` named an empty prefix and then the copy](move-back-stops-log.md)
- [Moving to the same bucket name on another server hung a running backup](move-by-endpoint-hangs-backup.md)
- [After a move, the existing off-site copy was refused for good](move-ends-offsite-copy.md)
- [A done backup was listed as failed after a move](move-fails-done-backup.md)
- [A store that was away at a move never got its note](move-is-noted-once.md)
- [A move to an older copy undid a `backup --full`](move-loses-full-copy.md)
- [After a restore by files, an older store made later backups unrestorable](move-loses-source-of-fill.md)
- [A move with a shorter `--retain` gave up history without asking](move-shortens-retention-at-once.md)
- [Falling back on a copy stripped `--keep` and `--label`](move-strips-a-hold.md)
- [Moving to a copy whose last run was cut short lost history](move-to-interrupted-copy.md)
- [`init --endpoint` for the same store ended a running load](new-endpoint-ends-load.md)
- [`init --endpoint` alone stopped every agent](new-endpoint-stops-agents.md)
- [A bucket that went back forgot a fresh finding](old-bucket-forgets-a-finding.md)
- [An old bucket lost times that the oplogs held](old-bucket-withdraws-unproven-times.md)
- [Old disks brought back an exclusion that had been ended](old-disks-exclude-again.md)
- [Disks from before a move went on in the store that was left](old-disks-go-on-in-left-store.md)
- [After old disks, a recovery lost a TTL](old-disks-lose-a-ttl.md)
- [Old disks brought back a shorter `--retain`](old-disks-shorten-retention.md)
- [Old disks stopped a cluster with a folder store](old-disks-stop-a-folder.md)
- [Old disks under a running agent were pruned by their shorter `--retain`](old-disks-under-running-agents.md)
- [An operator could send backups to a store that the cluster had left](old-store-stays-approved.md)
- [An older store ended exclusions and the keep policy](older-store-ends-exclusion.md)
- [An agent whose endpoint came to lead to an empty bucket held a backup up](one-host-takes-an-empty-store.md)
- [An operation that started while `init` moved the store hung, or was done without its images](operation-starts-during-move.md)
- [One host's copy of a folder became the store](private-folder-wins.md)
- [A lone agent made its copy of a folder the store](lone-agent-picks-a-copy.md)
- [A drill picked a time that is refused](drill-picks-a-refused-time.md)
- [A test of deferred indexes failed by chance](deferred-index-test-races.md)
- [After `uninstall`, a copy offered the times inside a restore](reinstall-offers-mixed-times.md)
- [A member that was split off wrote its own history into the store](split-off-member-is-backed-up.md)
- [A member that was split off locked its group out of the store](split-off-member-takes-the-store.md)
- [What a standby took on trust](standby-trusted-too-much.md)
- [A pause of expiry or a deferred index stayed open in the store for ever](store-keeps-a-pause-open.md)
- [`verify --time --from` passed a cluster that differed from that store](verify-reads-another-account.md)
- [Going back to the store that a cluster had left was judged wrongly](way-back-from-a-copy-was-no-move.md)
- [After a wipe of the store, its copy offered withdrawn times again](wipe-drops-withdrawals.md)
- [After a move to another server, kept backups were never locked](locks-believed-after-a-move.md)
- [A merge names uploads that the bucket has lost](merge-outlives-its-uploads.md)

## An erased document, or a document's value, got out

- [A conflict's reason held the document](conflict-holds-values.md)
- [A copy of an earlier store, or a store that was only left, brought an erased document back](copy-of-old-store-brings-back-erased.md)
- [`forget` failed while the store had any mended damage](damage-stops-forget.md)
- [Erased bytes outlasted the printed date](erased-bytes-outlast-their-date.md)
- [An erased document comes back from another store's kept backup](erased-returns-from-other-kept-backup.md)
- [A `forget` given after going back to 0.2.0 was lost by a later move](erasure-after-going-back.md)
- [A move lost the erasures that release 0.2.0 had recorded](erasures-of-0-2-0-stay-in-one-store.md)
- [A document's value reached the events](events-quote-a-document.md)
- [A restore by files showed documents to operators](files-restore-quotes-documents.md)
- [A gap that was filled after `forget` showed the erased documents](filled-gap-shows-forgotten.md)
- [A rolling index build kept erased bytes past the printed date](finding-keeps-erased-bytes.md)
- [`forget` and `history` failed around late copies and ambiguous updates](forget-and-history-around-late-copies.md)
- [`forget` lost track of a collection, and said nothing](forget-loses-track-of-a-collection.md)
- [`forget` missed an id that the collation makes equal](forget-misses-another-spelling.md)
- [`forget` missed another spelling after an ambiguous rename](forget-misses-a-spelling-in-a-doubtful-collection.md)
- [`forget` missed a kept backup whose collection had since got a new UUID and a new name](forget-misses-kept-backup.md)
- [`forget` said "refused" after it had recorded the erasure](forget-refuses-after-recording.md)
- [`forget` erased a stranger by a collation that was gone](forget-takes-a-strangers-spelling.md)
- [`forget` took the id of a live document](forget-takes-live-document.md)
- [`forget` did not wait for the log while cluster time was ahead](forget-waits-by-wall-clock.md)
- [A standby's commands forgot the endpoint](forgotten-endpoint.md)
- [A new document under a forgotten id counted as erased](later-document-counts-as-erased.md)
- [A move dropped later erasures and withdrawals](move-drops-erasures.md)
- [After old disks, a forgotten document came back at a move](old-disks-forget-an-erasure.md)
- [`restore --from` an earlier store brought an erased document back](old-store-brings-back-erased.md)
- [The `operator` role could read values and ids](operator-reads-values.md)
- [An `operator` could read ids in the control rows](operator-saw-ids.md)
- [A promotion lost a document whose id had once been erased](promotion-loses-a-reused-id.md)
- [A promotion kept a document that was forgotten while it waited](promotion-misses-a-late-forget.md)
- [Refusals and server errors kept an erased id, or a whole document](refusals-quote-erased-ids.md)
- [`restore --from` brought erased documents back when the own bucket took no writes](restore-from-brings-back-erased.md)
- [The ids of `restore --id` stayed in the control tables](restore-ids-outlast-forget.md)
- [A restore showed erased documents, and some returned for good](restore-shows-erased-documents.md)
- [A valid SAS token reached `status`](token-in-status.md)
- [A mistaken `--password` was echoed](unknown-option-echoes-password.md)
- [After `--lock off`, a wipe brought an erased document back](erasure-unlocked-after-lock-off.md)
- [`open` still gave a document that was erased while it ran](open-gives-erased-document.md)

## One collection was taken for another, or lost behind a new UUID or name

- [`restore --from` dropped an exception that had been renamed without a trace](exception-renamed-without-trace.md)
- [`changes` counted writes under a name that was gone](changes-counts-under-old-name.md)
- [A deferred index went to the earlier holder of its collection's new name](deferred-index-goes-to-a-namesake.md)
- [A restore could silently lack a deferred index](deferred-index-lost-by-a-move.md)
- [Damage to an older base could stop a restore of a sound time](older-damage-stops-deferred-indexes.md)
- [`--except` lost a collection that had been renamed](except-drops-a-renamed-collection.md)
- [`--except` dropped its collection once that had another name and UUID](except-follows-only-a-uuid.md)
- [A collection that was excluded and then renamed was lost](excluded-then-renamed.md)
- [A restore dropped an excluded collection that had another name and UUID](exclusion-follows-only-a-uuid.md)
- [`forget` erased a document of an earlier collection with the same name](forget-erases-a-namesake.md)
- [`forget` erased the same id in an unrelated collection, or missed the related one](forget-erases-another-collection.md)
- [`forget` missed a kept backup after a `movePrimary` and a rename](forget-misses-after-move-primary.md)
- [After a move of the store, `forget` reached every collection that ever had the name](forget-reaches-old-namesake.md)
- [The rules for a copied collection disagreed](four-rules-for-one-collection.md)
- [A `movePrimary` of a database with a sharded collection denied a partial rewind its undo](move-denies-a-partial-undo.md)
- [A `movePrimary` passes for a client's write in a rewind with `--only`](move-denies-undo.md)
- [A `movePrimary` during a rewind's rewrite left the cluster dirty and blocked](move-primary-in-a-rewrite.md)
- [A `movePrimary` in the switch left the cluster dirty and blocked](move-primary-in-the-switch.md)
- [A rewind took a `movePrimary` for clients' writes, and missed real ones](move-taken-for-a-client.md)
- [`restore --from` a copy left out a namesake's document](namesake-erased-from-copy.md)
- [A `$out` to an excluded collection was stored if it ran on a secondary, or beside another](out-beside-another-is-stored.md)
- [A `$out` to an excluded collection was stored if its target could not be told](out-in-doubt-is-stored.md)
- [`$out` lost an index that was still to be built](out-loses-deferred-index.md)
- [A restore by pattern kept a match that was made while it prepared](patterns-are-matched-once.md)
- [A paused TTL was lost when its collection got a new UUID](paused-ttl-lost-with-uuid.md)
- [A collection that was renamed during a rewind stayed held](renamed-collection-stays-held.md)
- [A resharding took a rewind back](resharding-takes-rewind-back.md)
- [A rewind left an earlier restore's deferral open](rewind-keeps-a-deferral.md)
- [A time series under a collection's old name failed every rewind](rewind-meets-time-series-name.md)
- [Collections with some names were left out in silence](temporary-looking-names.md)
- [An undo beside a reshard left the coming shard key damaged](undo-beside-a-reshard.md)
- [An undo could not follow its collection through `movePrimary` or a reshard](undo-lost-its-collection-to-a-new-uuid.md)
- [A wrong collection was still restored under its old name](withdrawal-misses-an-old-name.md)
- [`$out` and a reshard stored the documents of an excluded collection](working-collection-is-stored.md)
- [Renames together could drop both copies of a shard's part](rename-drops-both-copies.md)
- [A lasting refusal lost a rename's mark](refused-rename-loses-its-mark.md)
- [A `movePrimary` amid renames together took a shard's part](move-amid-renames-together.md)
- [A refused rename left its staging on a shard](refused-rename-leaves-staging.md)

## One `_id` on several shards, an orphan or a migration

- [`changes --bad` counted ids](changes-counts-ids.md)
- [An undo did not get past an orphan in a clustered collection](clustered-orphan-stops-undo.md)
- [`undo --deletes` left a document out without a word](deletes-hide-a-tenant.md)
- [`diff` joined two tenants' documents across a restore](diff-joins-tenants-across-a-restore.md)
- [`diff` showed one tenant's deleted document as updated into another's](diff-joins-two-tenants.md)
- [`diff` compared one tenant's document with another's](diff-pairs-two-tenants.md)
- [`find --since` hid a tenant's document that a load replaced with another's](find-pairs-tenants-across-a-load.md)
- [`find --since` printed one document twice after a reshard or a load](find-prints-one-document-twice.md)
- [`find --since` hid a deleted document behind its twin](find-since-hides-shared-id.md)
- [`--id` deleted another tenant's document](id-deletes-a-stranger.md)
- [`--id` left two documents with one id](id-doubles-a-document.md)
- [`restore --id` could fail beside migrations](id-fails-beside-migrations.md)
- [`--id` failed with a raw duplicate key error](id-meets-an-orphan.md)
- [`--id` with a shard key did not follow the document](id-with-shard-key-not-followed.md)
- [A shard key that was given back hid a document from the next undo](key-given-back-hides-damage.md)
- [`diff` showed a shard key that was given back as a delete and an insert](diff-splits-a-returned-key.md)
- [An `_id` that a transaction hands to another tenant is taken for a change of shard key](handed-over-id.md)
- [A client's insert passed for that of a restore of another collection](insert-passes-for-a-restores.md)
- [A pattern's undo took back the state of Queryable Encryption](undo-takes-encryption-state.md)
- [A restore took back the state of an excluded encrypted collection](restore-takes-encryption-state.md)
- [An update of a shard key, during a reshard or another restore, was taken for two documents](key-update-taken-for-two-documents.md)
- [`diff` paired no update of a shard key beside a twin](diff-pairs-no-update-beside-a-twin.md)
- [A frozen leader of `restore --id` kept its documents locked](frozen-leader-locks-documents.md)
- [After a drop, an undo of several collections gave advice that was refused](undo-advice-after-a-drop.md)
- [Five `movePrimary` in a row left a rewind dirty](many-moves-dirty-rewind.md)
- [Another collection's migration failed the load of a time series](migration-fails-time-series-load.md)
- [A migration outlasted a rewind](migration-outlasts-rewind.md)
- [A plan promised documents that did not come back](plan-misses-a-silent-twin.md)
- [`restore --id` removed another tenant's document](restore-id-removes-another-tenant.md)
- [`--reverse` mixed two tenants' documents](reversal-mixes-two-tenants.md)
- [The manual's `mongorestore` line stopped at an `_id` that two shards held](shared-id-stops-load.md)
- [An undo deleted documents that had only moved](undo-deletes-moved-documents.md)
- [An undo put one `_id` on two shards](undo-reinserts-beside-a-twin.md)
- [`undo --where` replaced another tenant's document](undo-took-another-tenants-document.md)
- [An undo wrote into another tenant's document](undo-writes-to-another-tenant.md)
- [`--where` missed a document whose id another tenant used](where-misses-a-shared-id.md)
- [After a rebuild, a retry of a write that had migrated could apply twice](rebuild-skips-a-long-slice.md)
- [A rebuild lost a range that had arrived and was merged](rebuild-loses-a-merged-range.md)
- [A rebuilt shard lacked a unique index](rebuild-misses-indexes.md)
- [A rebuilt primary shard kept a time series' old view](rebuild-keeps-an-old-view.md)
- [A rebuild failed with a bare E11000](rebuild-fails-on-a-duplicate.md)

## A shard joined or left

- [A backup waits for ever for the log of a shard that has left](backup-waits-for-a-departed-shard.md)
- [A database that moved to a new shard left a rewind mixed and blocked](database-moves-to-a-new-shard.md)
- [A shard came back empty, and `status` had no finding](empty-shard-needs-no-attention.md)
- [A restore by files failed if a database moved as staging was created](files-restore-fails-beside-an-early-move.md)
- [Readers of the log left out a shard that joined in their span](history-lacks-an-added-shard.md)
- [A new shard that was copied late cost every shard those seconds](late-copy-cost-other-shards.md)
- [An empty shard that was copied late cost every second since it joined](late-empty-shard-costs-seconds.md)
- [A new shard had the name of a removed one that still ran](new-shard-with-a-running-namesake.md)
- [A removed shard's late member stopped retention for good](removed-shard-keeps-a-late-member.md)
- [Nobody checked a removed shard's objects](removed-shard-unchecked.md)
- [A restore waited 2 minutes for the log of a shard that had just come back](restore-waits-for-a-returned-shard.md)
- [A shard that returned to the source paused its standby](returning-shard-pauses-standby.md)
- [A backup was done without a collection that MongoDB wrote to a removed shard](reused-shard-name.md)
- [A rewind left the damage on a new config shard](rewind-misses-new-config-shard.md)
- [The seconds after `addShard` could not be restored](seconds-after-add-shard.md)
- [A shard that left before a backup was done cost every second of its stay](short-stay-costs-seconds.md)
- [A shard that left and joined again ended all protection](shard-added-again.md)
- [`status` called the time between two kept backups a gap in the log](gap-between-kept-backups.md)
- [A shard that joined during a restore left the cluster mixed and blocked](shard-joins-during-restore.md)
- [A shard that left and joined again during a rewind left the cluster mixed and blocked](shard-rejoins-during-rewind.md)
- [A shard that joined during an undo made it fail, and blame a gap](shard-joins-during-undo.md)
- [Removing a shard after a restore by files withdrew times that were on offer](shard-removed-after-files.md)
- [An undo failed after a shard was removed](undo-fails-after-remove-shard.md)

## A client, or a late command, ran beside a restore

- [A command that began before a restore put discarded data back after it](command-outlasts-a-restore.md)
- [A restore by files cut a `$out` short, or loaded the whole cluster for one](restart-cuts-a-running-out.md)
- [Accepting a mixture could shut out workers as of too early a time](accept-takes-early-time.md)
- [`restore --users` wrote each account by itself, with writes blocked](accounts-are-written-one-by-one.md)
- [The write block came back after a restore said done](block-comes-back.md)
- [One busy document failed a partial rewind](busy-document-fails-rewind.md)
- [A deferred index came back that a client had dropped](deferred-index-dropped-unseen.md)
- [Expiry made a partial restore block the cluster](expiry-blocks-partial-restore.md)
- [A restore that reported failure ran afterwards](failed-restore-runs-later.md)
- [`--id` of a busy document failed after two minutes](id-of-a-busy-document.md)
- [`--id` said that nothing had changed, after its commit](id-says-nothing-changed.md)
- [A partial restore promised an undo that lacked a large transaction](large-transaction-lost-by-undo.md)
- [A late arm could stop a slow member after its restore had failed](late-arm-after-staging-is-dropped.md)
- [A late write block stayed for good](late-block-stays.md)
- [A standby's late `dropDatabase` could reach live data](late-drop-reaches-promoted-data.md)
- [An agent that froze in a drop held its standby up until it was restarted](frozen-sender-holds-up-a-standby.md)
- [Failing back kept the old cluster's zones](failing-back-keeps-old-zones.md)
- [A standby was ready while its promotion would wait for a spare shard](ready-ignores-a-spare-shard.md)
- [A standby kept dropped working collections for a day](standby-keeps-working-copies.md)
- [One command restored twice, or said "refused" after restoring](lost-reply-restores-twice.md)
- [A slow write took back seconds that were on offer](offered-seconds-taken-back.md)
- [A partial restore discarded an open transaction's writes](open-transaction-lost-in-switch.md)
- [A partial restore kept transactions by half](partial-restore-splits-transaction.md)
- [Undoing a partial restore lost a client's last DDL](partial-undo-loses-definitions.md)
- [Undoing a partial restore lost the last writes](partial-undo-loses-writes.md)
- [A quick partial restore missed a client that wrote every 2 s](quick-restore-misses-a-slow-writer.md)
- [A restore promised an exact undo, and a client's removal of a zone range was lost](range-removed-beside-the-restore.md)
- [The printed undo time brought back a zone range that was removed during the switch](range-removed-during-the-switch.md)
- [A repair left accounts half restored](repair-leaves-accounts-mixed.md)
- [A rewind misled change streams](rewind-misleads-change-streams.md)
- [A client's `dropRole` during the switch left the cluster mixed and blocked](role-dropped-during-the-switch.md)
- [A new primary's `collMod` was taken for a client's](servers-collmod-taken-for-a-clients.md)
- [A restore that changed nothing could leave its dirty span open](span-left-open-by-late-block.md)
- [A restore missed a transaction that created its collection](transaction-creates-collection.md)
- [The printed undo time lacked a late change to a user or a role](undo-time-loses-accounts.md)
- [The printed undo time lacked a late change to a zone or a balancer setting](undo-time-loses-zones.md)
- [Undoing `restore --id` lost the last writes](undo-time-of-single-documents.md)
- [A repair that covered more than the failed restore destroyed the rest with no undo](wider-repair-has-no-undo.md)
- [A restore cut a running `$out` short, also into what it was to leave alone](restore-cuts-a-running-out.md)
- [A rebuild brought back part of a restore](rebuild-misses-a-restore.md)

## An undo chose the wrong writes

- [A second undo lists a document that is right](second-undo-lists-a-right-document.md)
- [`undo --bad` removed a good document that had just been put back](bad-removes-what-was-put-back.md)
- [`undo --bad --field` left the damage in a document that matched when it was inserted](bad-with-field-leaves-damage.md)
- [Undos of undos took the damage off a counter twice, or left it as unchanged](counter-and-undone-undo.md)
- [`--counter` subtracted damage that a restore had removed](counter-subtracted-after-restore.md)
- [`--deletes` passed over a client's delete](delete-taken-for-a-restores.md)
- [`undo --deletes` passed over what was deleted during a restore of something else](deletes-during-another-restore.md)
- [`--field` missed changes inside arrays](field-misses-array-changes.md)
- [`undo --field` passed over a document that its span had deleted](field-spoiled-before-a-delete.md)
- [`--field` skipped documents inserted in the span](field-undo-skips-new-documents.md)
- [`--field address.zip` wiped the whole address](field-undo-wipes-siblings.md)
- [An undo's pattern could miss a time series in silence](pattern-missed-a-time-series.md)
- [A pattern was refused over a collection that the span never wrote](pattern-refused-for-unwritten-collection.md)
- [After 200 restores, `--deletes` passed over clients' deletes](restore-scope-forgotten.md)
- [Damage that came back was counted as unchanged](returned-damage-called-unchanged.md)
- [`--reverse --field` also reversed counters](reverse-field-reverses-counter.md)
- [A second damage stayed in a counter](second-damage-stays-in-counter.md)
- [The same undo line with a relative start wrote the damage back](second-run-with-moved-start.md)
- [The same undo line took back later good writes](second-undo-takes-later-writes.md)
- [A transaction with an excluded write was split silently](split-with-excluded-not-listed.md)
- [An undo left damage that nobody had written since](undo-leaves-damage.md)
- [An undo failed beside a transaction that was being prepared](undo-misses-a-prepare.md)
- [An undo never wrote, and never ended, beside heavy writes to other documents](undo-never-ends-beside-writes.md)
- [An undo overwrote a value that was changed and changed back](undo-overwrites-changed-back.md)
- [The agents ran another filter than the plan](undo-runs-another-filter.md)
- [Undoing a partial rewind turned on an expiry that was off](undo-turns-expiry-on.md)
- [`--until now`, typed again, took back later good writes](until-now-takes-later-writes.md)
- [A wider undo called a wrong balance right](wider-undo-misses-cancelled-writes.md)

## An unusual definition, value or server behaviour

- [No route restored a collection with a `constraint` validator](constraint-refuses-the-bypass.md)
- [Times stayed on offer that an ambiguous update had made unrestorable](ambiguous-updates-go-unexamined.md)
- [Backups said done while an ambiguous update made a collection unrestorable](backup-done-over-ambiguous-update.md)
- [Buckets that had no view came back with one](buckets-get-a-view.md)
- [After a member's crash, a restore left out documents of a capped collection](capped-loses-documents-after-crash.md)
- [A capped collection came back over its cap](capped-over-its-cap.md)
- [A done backup lacked an index from a rolling build](catalog-compared-before-the-cut.md)
- [An index with decimal bounds failed the load](decimal-bounds-fail-load.md)
- [Writes during a sharded `dropDatabase` were in no restorable time](drop-database-hides-last-writes.md)
- [A dropped collection with an ambiguous update stopped a standby](dropped-collection-stops-standby.md)
- [On a replica set, the runbook for a dropped database lost its views](dropped-database-loses-views.md)
- [An export of a time series with a `2dsphere` index did not load](export-geo-time-series.md)
- [The export of a time series with a collation and a partial index did not load](export-of-collated-series.md)
- [Queries missed far dates after a restore by files](files-forget-far-dates.md)
- [A time inside a slow `dropDatabase` restored part of the database](half-a-dropped-database.md)
- [`restore --id` failed on an array in the path of an earlier shard key](id-with-array-in-key-path.md)
- [An image from a member without indexes restored without them](image-without-indexes.md)
- [A voter that builds no indexes failed the load](index-less-voter-fails-load.md)
- [A validator that an upgrade made invalid failed the load](invalid-validator-fails-load.md)
- [A kept backup restored a capped collection over its cap](kept-backup-overfills-capped.md)
- [A restore by files gave documents the index keys of others](keys-of-another-document.md)
- [A member that took its files late had wrong counts for good](late-adoption-count.md)
- [A shard that loaded a time series could fail the others' swap](mixed-buckets-fail-a-swap.md)
- [A very old date made a partial rewind block all writes](old-date-blocks-the-cluster.md)
- [One ambiguous update among many made a done backup unrestorable](one-odd-update-among-many.md)
- [A change stream missed shards after a promotion](promoted-change-streams.md)
- [A restore dropped a newer encrypted collection for good](restore-drops-encrypted-for-good.md)
- [After `--users` into a new cluster, no member could sync](restored-users-stop-initial-sync.md)
- [A build that went on from another base scrambled a capped collection](resumed-build-scrambles-capped-order.md)
- [A rewind left a time series without its view](rewind-leaves-series-without-view.md)
- [A rewind missed a document that a migration left behind](rewind-misses-maxkey-document.md)
- [A rewind missed a rolling index build](rewind-misses-rolling-index.md)
- [Routing caches of staging collections piled up](routing-caches-pile-up.md)
- [A rewind and a load gave different documents](rewind-trusts-the-snapshot.md)
- [A changed shard-key index stopped the load](shard-key-index-stops-load.md)
- [Beside a sparse unique index, one conflict kept swapped documents from being undone](sparse-index-joins-ring.md)
- [A database that came back in another letter case stopped a standby](standby-meets-another-letter-case.md)
- [A stored field named `$pt` made Cutline's queries abort live servers](metadata-names-abort-servers.md)
- [A partial TTL index under a collation deleted what had been put back](ttl-filter-without-collation.md)
- [A restore lost an index that only some shards had](uneven-index-is-lost.md)
- [A time series in MongoDB 9.0's form was stored wrongly](unknown-release-or-form.md)
- [A restored view made a chain too large to read](view-chain-too-large.md)
- [Times with a wrong catalog were restored](wrong-catalog-restores.md)
- [`open` lacked a deferred index, and did not say so](open-lacks-deferred-index.md)

## A member, an election or a cut network

- [After a rollback on a young oplog, the log job failed again and again](closed-oplog-cursor-stops-the-log.md)
- [No restore worked after an abandoned promotion](abandon-leaves-named-parts.md)
- [An agent started a member that an operator had just stopped](agent-restarts-stopped-member.md)
- [`auto` restarted a member whose TTL monitor had just been stopped](auto-restarts-stopped-ttl.md)
- [`auto` chose files while a delayed member was down](auto-with-member-down.md)
- [A cancelled restore kept nothing for its late member](cancel-unpins-a-late-member.md)
- [A load stalled after a config member was cut off or frozen](cut-off-config-member-stalls-load.md)
- [A promotion stalled after a config secondary was cut off](cut-off-config-member-stalls-promotion.md)
- [A router that lost a shard kept writes blocked](cut-off-router-holds-the-block.md)
- [A shard that reached only the store hung the backup](cut-off-shard-hangs-backup.md)
- [An agent that was cut off failed the backup of a group that only lagged](cut-off-watcher-fails-backup.md)
- [Deaths of a holder during one index build counted against a restore](deaths-in-an-index-build.md)
- [A deposed primary could date a backup before an acknowledged write](deposed-primary-dates-backup.md)
- [A quick election failed the load of a capped collection](election-disorders-capped-load.md)
- [One election failed a promotion for good](election-fails-a-promotion.md)
- [`--method files` started a stopped TTL monitor](files-restarts-stopped-ttl.md)
- [A load switched to staging that a shard had lost](forced-reconfig-empties-load.md)
- [A frozen config member keeps writes blocked for 40 s](frozen-config-member-slows-the-switch.md)
- [A frozen primary got a restore refused](frozen-primary-refuses-a-restore.md)
- [A frozen secondary stopped a shard's writes for a minute](frozen-secondary-keeps-the-gate-shut.md)
- [The log kept a gap that a returning member could have filled](gap-while-a-member-is-away.md)
- [The log took a gap while the one member that had the entries restarted](gap-while-member-restarts.md)
- [A router that had lost its link to one shard kept writes blocked](half-cut-router.md)
- [An agent that could not reach the journal was allowed a restore by files](journal-out-of-reach.md)
- [A lagging majority failed an undo](lag-times-out-commits.md)
- [A lagging majority cost a backup its holder](lagging-majority-costs-a-takeover.md)
- [A late member waited for a primary that only its return could give](late-build-needs-a-primary.md)
- [A late member served discarded data after "done"](late-member-serves-discarded-data.md)
- [A restore by files crashed a member that had joined during the build](new-member-is-crashed.md)
- [A disk from before a restore by files passed for a healthy secondary](old-disk-passes-for-a-secondary.md)
- [A late member that fell off the oplog as it took its files stayed too stale](late-member-stays-too-stale.md)
- [A member that missed two restores by files was synced afresh](twice-late-member-is-synced.md)
- [A create that was noted and never sent failed a restore by files](noted-create-fails-files.md)
- [Single faults added up to fail a long backup](leader-deaths-fail-long-backup.md)
- [`lost+found` kept a member that missed a restore down for good](lost-and-found-stops-resync.md)
- [An oplog that had lost its start hid a client](lost-oplog-start-hides-a-client.md)
- [Maintenance left the config group with no primary](maintenance-leaves-no-primary.md)
- [A member's loop could end without a word](member-loop-ends-silently.md)
- [A new password made agents dial hosts that had been retired](new-password-dials-retired-hosts.md)
- [A primary tried eight times to hand over to nobody](only-successor-down.md)
- [A restore's paused leader took offered seconds back](paused-leader-takes-seconds-back.md)
- [The primary was not restarted last](primary-not-last.md)
- [With a machine lost, a restore by files left its shard without a primary](primary-stops-with-no-successor.md)
- [Commands that only read failed during an election](reading-commands-fail-in-an-election.md)
- [A second member was stopped while the first had not come back](second-member-stopped.md)
- [A member that was synced afresh kept old tables](set-aside-leaves-tables.md)
- [A slow primary with no successor was told to step down again and again](slow-primary-has-no-successor.md)
- [A stale member hid a lost majority](stale-member-hides-lost-majority.md)
- [A member that had fallen off the oplog held a restore by files](stale-member-holds-restore.md)
- [With `--prefer-tag`, one faulty host kept a backup from its healthy peers](tagged-member-starves-peers.md)
- [A read of the oplog's oldest entry could fail a restore](truncated-oplog-read-is-final.md)
- [An undo said done after its leader had read a replaced primary](undo-reads-a-replaced-primary.md)
- [A change that was rolled back ended a pause of expiry](rolled-back-change-ends-a-pause.md)
- [`wait` missed the failure of a backup whose config group could not commit](wait-misses-lost-config-majority.md)
- [A frozen leader could decide renames after the tidying had begun](renames-decided-after-tidying.md)

## A wait without end, or a fallback larger than its cause

- [A stopped member's swap waited for a stranger that had its build's process id](swap-waits-for-a-reused-id.md)
- [One odd document had the server build a whole index](one-document-gives-up-an-index.md)
- [An agent that ended with its member restarted it 20 times](agent-ends-with-its-member.md)
- [A shard had a collection under another UUID, and the switch never ended](stray-collection-hangs-the-switch.md)
- [Two kinds of throttling were taken for faults](throttling-by-503.md)
- [A backup hung on a collated collection of large documents](collated-large-documents-hang-a-backup.md)
- [A backup kept the lock for as long as its store was away](backup-cannot-be-cancelled.md)
- [`backup` waited for ever when the whole cluster was gone](backup-waits-for-dead-cluster.md)
- [`backup` waited for ever where no agent ran](backup-waits-for-no-agent.md)
- [A cancelled full copy started again at the next tick](cancelled-full-copy-restarts.md)
- [A takeover started the copy of a capped collection over](capped-copy-starts-over.md)
- [A build that kept crashing was retried for seven minutes](crashing-build-is-retried.md)
- [Deleting a spare full backup pauses a standby](deleted-backup-pauses-standby.md)
- [One undo whose filter raised an error made every later undo of that span fail](failed-filter-stops-later-undos.md)
- [A low limit on open files killed the build again and again](few-open-files-stop-build.md)
- [A load from another store never ended while the cluster's own store was frozen](frozen-own-store-stops-load.md)
- [A far time in a witness made its whole shard load](hidden-bucket-as-a-witness.md)
- [A restore blocked the whole cluster's writes for an index build](index-built-under-the-block.md)
- [A large stuck transaction stopped a full backup](large-stuck-transaction.md)
- [One ambiguous update kept its whole collection from being read](late-ambiguous-update-took-its-collection.md)
- [A late member stayed down once its store was gone](late-member-waits-for-a-lost-store.md)
- [With one member of the cluster down, `auto` loaded every shard](one-member-down-means-a-load.md)
- [A shard was loaded just as its store came back](outage-ends-and-costs-the-files.md)
- [One collection in `admin` left nothing restorable](one-collection-stops-backups.md)
- [One shard's expired token failed a backup](one-token-fails-a-backup.md)
- [A search of a few seconds read the whole oplog](oplog-search-read-the-whole-oplog.md)
- [A store outage turned a restore by files into a load](outage-gives-up-the-files.md)
- [A member that refused its files failed the whole restore](refused-files-fail-restore.md)
- [A restore waited for ever for a primary that wrote nothing](restore-waits-for-a-locked-primary.md)
- [Progress said half an hour left, a minute before the end](first-bytes-set-the-pace.md)
- [A rewind crawled on a hard-throttled store](rewind-crawls-on-a-throttled-store.md)
- [One agent that lost the store held a rewind for 2 minutes](silent-store-holds-one-agent.md)
- [A member whose build was slow to start held a restore by files](slow-build-has-no-estimate.md)
- [`copy` got nowhere on a slow link](slow-link-copies-nothing.md)
- [On a slow link a restore downloaded without end](slow-link-never-restores.md)
- [A slow start failed a restore by files](slow-start-fails-files.md)
- [A full or throttled store kept writes blocked with nothing changed](slow-store-holds-the-block.md)
- [The seconds after a restore by files stayed withdrawn when its source was back](source-away-after-files.md)
- [A standby could not be abandoned, and a promotion reported another's success](standby-fails-fresh-seeds.md)
- [`forget` of a batch never ended under a short `--retain`](forget-of-a-batch-never-ends.md)
- [A long-paused standby needed two resumes](standby-needs-two-resumes.md)
- [A short store outage left the cluster dirty and blocked](store-outage-dirties-the-cluster.md)
- [A stuck member was waited for in each step](stuck-member-waited-for-twice.md)

## A damaged store, a wrong key or a short listing

- [Azure's client missed throttling and the proxy](azure-throttling-and-proxy.md)
- [A backup failed on damage that the self-check had just reported](backup-fails-on-known-damage.md)
- [A built file that the disk damaged was swapped in](built-file-rots.md)
- [A changed key id was taken for a wrong key file](changed-key-id.md)
- [One cut listing made `prune` delete the only image](cut-listing-taken-as-empty.md)
- [One empty listing made retention drop every base](empty-listing-expires-bases.md)
- [A bit that flipped during compression could reach a restored file](flip-during-compression.md)
- [A kept backup could rot unseen](kept-backup-rots.md)
- [`--key-file` did not read a list of keys](key-file-list.md)
- [An agent that lacked a key withdrew sound times](lacking-key-is-damage.md)
- [A large rewind met a damaged object after it had begun to write](large-rewind-meets-bad-object-late.md)
- [A destroyed kept backup fired no alert, and a wiped store turned green](lost-backups-raise-no-alert.md)
- [A lost object of a full copy withdrew nothing](lost-image-never-withdrawn.md)
- [One lost object stopped retention for good](lost-object-stops-retention.md)
- [A lost record passed for none, though its spare was there](lost-record-passes-for-none.md)
- [Old damage let `copy` publish a backup that it could not read](old-damage-excuses-new.md)
- [Root followed links in a folder store](root-follows-links.md)
- [One agent that missed a key rotation failed whole operations](stale-key-fails-operation.md)
- [The store's client against what Amazon documents](store-against-amazon.md)
- [Damage that took in the key id passed for a wrong key file](unknown-key-id-with-more-damage.md)

## Retention, compaction, exclusions and withdrawals met

- [`Checked` counted kept backups that no pass had read](checked-skips-kept-backups.md)
- [Compaction changed hands ten times in 16 s, and a 6 GB load failed](compaction-changes-hands.md)
- [Compaction hid a new copy](compaction-overtakes-copy.md)
- [`delete` destroyed backups whose times were withdrawn](delete-ignores-withdrawn-times.md)
- [`delete` removed the only image of a collection](delete-takes-only-image.md)
- [After a move, a collection that had been restored by files came back empty](fill-of-excluded-source.md)
- [A finding about one collection deleted a whole held backup](finding-ends-a-held-backup.md)
- [One unreadable document hid 31 others from `forget`](one-document-hides-a-batch-from-forget.md)
- [After a move to a copy, a kept backup silently lacked a collection](held-backup-lacks-a-later-exclusion.md)
- [A deleted backup counted as lost](deleted-backup-counts-as-lost.md)
- [An idle excluded collection went into later kept backups](idle-excluded-collection-is-kept.md)
- [A backup lacked a collection that was included while it ran, and did not say so](include-during-backup.md)
- [A rewind to a kept backup changed nothing and said done](kept-backup-is-rewound.md)
- [Readers of the log passed over a copy that had corrected it](log-read-past-a-copy.md)
- [A restore dropped a collection that the store lacked](restore-drops-uncopied-collection.md)
- [A running restore ignored a withdrawal](restore-ignores-withdrawal.md)
- [A restore could read more than twice the live data and one layer](restore-reads-past-its-bound.md)
- [Searches failed across a restore by files](search-across-files-restore.md)
- [With a short `--retain`, the weekly full copy ran about once in each such span](short-retain-copies-again.md)
- [Another collection's withdrawal ended a span early](span-ends-at-anothers-withdrawal.md)
- [A mended withdrawal grew over a sound kept backup](withdrawal-grows-over-a-kept-backup.md)
- [Withdrawn times came back when the floor moved](wrong-times-offered-again.md)

## An upgrade

- [The last release's command did three things wrongly beside new agents](old-command-beside-new-agents.md)
- [Times that release 0.1.0 stored wrongly stayed on offer](first-release-times-stay-on-offer.md)
- [An older agent that took over a rewind kept writes blocked](older-agent-leads-a-new-rewind.md)
- [A second upgrade excluded an included collection again](second-upgrade-excludes-again.md)
- [The upgrade dropped sound bases for a copy that was known to be damaged](upgrade-drops-sound-bases.md)
- [An upgrade, one agent at a time, deleted a shard's only bases](upgrade-loses-history.md)

## Memory or size

- [A standby's sample walked every dead document](standby-sample-walks-dead-documents.md)
- [The fold cost the square of a document's updates](fold-is-quadratic-in-updates.md)
- [The disk check ran agents and the command out of memory](disk-check-exhausts-memory.md)
- [The need for disk was eight times too high for files, and unchecked for a load](disk-need-misjudged.md)
- [The key check folded every dead document of a queue](sample-walks-dead-documents.md)
- [One shard of the target got most of the data](one-shard-gets-most-data.md)
- [Data that waited in memory could change unnoticed](data-waits-unchecked.md)
- [A container's memory limit was missed](container-limit-missed.md)
- [An agent with the least memory can run out while it loads the largest documents](huge-documents-fill-the-least-heap.md)
- [A backlog of wide updates killed each log holder](backlog-of-wide-updates.md)
- [A busy group stores more than twice its log and three images](busy-group-stores-more.md)
- [A copy and a compaction could each hold huge documents at once](copy-beside-huge-compaction.md)
- [`history` of a hot document ran out of memory](history-of-hot-document.md)
- [One large merge failed the whole undo](large-merge-fails-the-undo.md)
- [A thousand collections with large schemas ran the agents out of memory](large-schemas-exhaust-heap.md)
- [Large witnesses ran a build of files out of memory](large-witnesses-exhaust-build.md)
- [A load ran a secondary out of open files](load-kills-a-secondary.md)
- [`restore --id` of large documents killed each leader in turn](restore-id-exhausts-heap.md)

## A report, a right or a typed value was wrong

- [A restore by files called loaded collections written](loaded-collections-called-written.md)
- [A rewind spoilt the forecast for files](rewind-spoils-forecast.md)
- [With a shard gone, `restore` blamed the config group](lost-shard-is-not-named.md)
- [The API server rejected the fragment in the Kubernetes page](kubernetes-fragment-rejected.md)
- [`doctor` passed a lock of 14 days for backups that are kept 7 years](doctor-passed-a-short-lock.md)
- [A folder's group was locked out if the agents' user was not in it](owner-outside-the-group.md)
- [What an operator was told after losing the cluster](after-the-cluster-is-gone.md)
- [An agent logged "no longer fails" while the store was still down](agent-log-flaps.md)
- [`accept-dirty` could not lift the write block](agents-cannot-name-a-router.md)
- [A block of 16 s was reported as under 2 s](blocked-seconds-too-low.md)
- [A pattern for time series restored everything, past the protection](buckets-pattern-restores-everything.md)
- [A byte order mark became part of a secret](byte-order-mark-in-a-secret.md)
- [`cancel` advised a whole restore to undo a partial one](cancel-advises-whole-restore.md)
- [`changes --field` counted updates that left the field as it was](changes-counts-a-field-that-stayed.md)
- [`changes` listed index builds that nobody made, and missed real ones](changes-lists-hidden-indexes.md)
- [`cutline --cluster URI restore` went to another cluster](cluster-before-the-command-is-ignored.md)
- [A drill failed over an equal cluster](drill-fails-over-a-paused-ttl.md)
- [`verify --time` passed collections that were defined otherwise](drill-passes-other-definitions.md)
- [A restore by files reported that it had read nothing](files-result-reads-nothing.md)
- [`find --since --limit` dropped matches](find-limit-drops-matches.md)
- [The forecast knows nothing of the clients' load](forecast-ignores-load.md)
- [`forget --help` listed options that it rejects](forget-help-lists-from.md)
- [A forked server with a relative `--dbpath` was refused](forked-relative-folder.md)
- [`history --since` denied that a document had ever existed](history-denies-earlier-document.md)
- [`history --until` past the end of the log lacked the last writes](history-ends-before-until.md)
- [An interrupted export left documents behind](interrupted-export.md)
- [The lag gauges vanished in a store outage](lag-gauges-vanish.md)
- [A last good time could not be restored](last-good-time-is-refused.md)
- [A connection lost during a login passed for a wrong password](login-cut-short.md)
- [Commands exited with 0 when their output was lost](lost-output-exits-0.md)
- [A missed objective showed as met](missed-objective-shows-as-met.md)
- [A rebuilt cluster lacked the application's logins, and nothing said so](missing-logins-unsaid.md)
- [mongosh's spellings were refused, or taken for strings](mongosh-spellings.md)
- [A name could send commands to the terminal](names-reach-the-terminal.md)
- [An operator could choose the store before the first agent had started](operator-chooses-first-store.md)
- [An undo that `movePrimary` overtook gave advice that could not work](overtaken-undo-gives-false-advice.md)
- [A small clock error, or one that all servers share, shifts the times of day](small-clock-errors-go-unnoticed.md)
- [A standby missed memory snapshots that went back with the bucket](standby-misses-memory-snapshots.md)
- [Clients can read a standby's copies](standby-copies-are-visible.md)
- [A paused standby stayed ready](paused-standby-stayed-ready.md)
- [The plan of `restore --users` did not name the users that stay](plan-hides-kept-users.md)
- [A restore destroyed what nothing could give back](plan-hides-no-way-back.md)
- [`promote --time latest` meant the year 2106](promote-misreads-latest.md)
- [`promote --dry-run` passed a time that `promote` refused](dry-run-passes-a-broken-log.md)
- [`promote --users --store` succeeded, and backed nothing up](promote-skips-its-store.md)
- [A standby said "ready", and its promotion was refused](ready-standby-is-refused.md)
- [`resume-ttl` said "failed" on a config shard, though it had turned expiry on](resume-ttl-fails-on-config-shard.md)
- [A new password raised a user to `restore`](roles-raises-level.md)
- [A backup beside a healthy restore was told to accept a mixed state](running-restore-is-called-dirty.md)
- [A shard without agents left every gauge green](shard-without-agents-is-green.md)
- [A span could end at a time of day that has no meaning](span-end-ignores-wrong-clock.md)
- ["started backup" was posted twice](start-is-posted-twice.md)
- [`status` was green while a restore blocked all writes](status-hides-a-restores-block.md)
- [Two updates of a shard key in one transaction hid a document from an undo](there-and-back-hides-damage.md)
- [An empty staging collection was still there when a restore reported success](trial-collection-outlives-restore.md)
- [The undo that `restore --except` printed was refused](undo-of-except-is-refused.md)
- [`uninstall` was refused just after the agents had stopped](uninstall-after-stop.md)
- [`uninstall` failed once the store was gone](uninstall-needs-the-store.md)
- [The packaged unit locked a folder's group out](unit-locks-the-group-out.md)
- [`verify` with the `operator` role read the whole store, and then failed](verify-as-operator-fails-late.md)
- [`verify` passed what it had not compared](verify-compares-nothing.md)
- [`verify --from` passed over `--cluster`](verify-ignores-its-cluster.md)
- [`verify --time` cut a collection into ranges by the square of its shards](verify-time-cuts-too-many-ranges.md)
- [A view on `$indexStats` stopped every restore](view-needs-privilege.md)
- [`status` took a wiped store for a new one](wiped-store-is-a-mild-warning.md)
- [The plan took updates for documents](updates-counted-as-documents.md)
- [`explain` said that a member which was down had computed](absent-member-said-to-compute.md)

## A test was wrong

- [A mutant and a pinned seed no longer tested their guards](two-loosened-simulations.md)
- [A test class came within seconds of its time limit](class-near-its-time-limit.md)
- [The balancer split a test's range](balancer-split-a-tests-range.md)
- [The checker misjudged a run of every step](checker-misjudges-a-run-of-every-step.md)
- [The checker's rebuild step put every key on one shard](checker-put-every-key-on-one-shard.md)
- [The checker took a copy's bookmark for a link](checker-trips-on-a-bookmark.md)
- [The checker passed a run whose standby had stalled](checker-passes-a-stalled-standby.md)
- [The test of a damaged object no longer made a rewind meet it](damage-test-passed-by-chance.md)
- [The random mix aborted a shard](merge-aborts-a-shard-in-test.md)
- [The simulation missed a sweep that raced with a bucket going back](simulation-missed-a-racing-sweep.md)
- [The simulation no longer reached an abandoned backup](simulation-missed-abandoned-backups.md)
- [The simulations misjudged three fresh seeds](simulations-misjudge-three-seeds.md)
- [The test of a split-off member failed once](split-off-test-flaked.md)
- [Two secondaries aborted in a test of unlogged changes](standalone-member-aborts-in-test.md)
- [`StuckTransactionIT` failed in one of four full runs, and hung](stuck-transaction-test-flaked.md)
- [Two random tests raced MongoDB itself](tests-race-the-server.md)
- [`scripts/fleet` deleted `/dev/null`](fleet-deletes-dev-null.md)
- [A save raced the end of a shared build](save-races-the-end-of-a-build.md)
- [Finished members were swapped while a peer still pulled from them](peers-leave-a-member-that-pulls.md)
- [A rewind took back writes at times that nobody could read](rewind-takes-back-unreadable-writes.md)
- [A quiet switch lost the writes that came during it](quiet-switch-loses-writes.md)
- [The simulation excused too much of a partial rewind](simulation-excused-partial-rewinds.md)
- [One early repeat let a member skip those of every later batch](one-repeat-vouched-for-every-batch.md)
- [The newest kept backup was never locked](newest-kept-backup-unlocked.md)
- [A write that passed a partial rewind's early block was at no readable time](write-past-an-early-block-unreadable.md)
- [The config rebuild's test raced a migration's recipient](config-rebuild-test-raced-the-recipient.md)
- [A test read a staging copy that was changing](judge-read-a-changing-staging-copy.md)
- [An agent whose password had changed could not say so](failed-login-never-reported.md)
- [A rebuilt config group called a sharded collection unsharded](config-rebuild-kept-unsplittable.md)
- [A build that could not start was awaited, or gave no cause](child-that-cannot-start.md)
- [With one member down, a finished member left its slow peer](peer-left-beside-a-down-member.md)
- [A restore without a plan was refused although a load would fit](unplanned-restore-never-loaded.md)
- [A rebuilt member lacked definitions that no log has](member-rebuild-took-stored-definitions.md)
- [A shard's rebuild dropped collections that had only been renamed or untracked](shard-rebuild-took-renames-for-drops.md)
- [A member's rebuild was refused while the config group's log lagged](member-rebuild-ran-ahead-of-the-config-log.md)
- [A rebuilt member never got its vote beside an arbiter](member-rebuild-beside-an-arbiter.md)
- [The rebuilds' steps did not run as printed](rebuild-runbooks-did-not-run-as-printed.md)
- [A surviving arbiter kept a shard's rebuild refused](shard-rebuild-beside-an-arbiter.md)
- [A migration in the lost seconds tears a transaction that nobody lists](migration-tears-a-transaction.md)
- [On MongoDB 7.0, no member could be rebuilt after a restore by files](member-rebuild-after-files-on-7.md)
- [Waiting for another thread's fetch of an index stalled a simulation](shared-index-fetch-stalls.md)
