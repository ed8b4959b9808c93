# A stored field named `$pt` made Cutline's queries abort live servers

Found by a model that wrote none of the code.

- **How it showed.** A client had stored `{_id: 1, n: "abc", $pt: 1.5}`. `find --where '{n: /b/}'` aborted one primary after another on 7.0 and 8.0. So did a restore's plan with a collated partial TTL index, and a restore by files with a text index on `$**`. With `$sortKey` or `$dis`, a good filter was refused.
- **Cause.** When a literal becomes a pipeline's root, the server reads 17 top-level names as its own metadata. `FilterJudge` and `KeyQuestion` sent documents that way with `$documents`. So did an undo's update, with `$replaceWith`: a probe of it aborted both versions too.
- **Fix.** `MetadataNames` lists the names. `FilterJudge` sends such documents one level down, and the server rebuilds each with `$mergeObjects`, so `$getField`, `$$ROOT` and `$jsonSchema` see every field. That would lose a repeated name, so a document that is also irregular is refused. The message names the field, as an agent's may hold no id. `KeyQuestion` leaves the index to the server's own build. An undo deletes and inserts the document.
- **The list.** Every other `$` word in the binaries of 7.0.34, 8.0.23 and 8.3.7, over 2,200 in each, came back unchanged from `$documents`. A new server version may add names.
- **Not affected.** Ids and shard keys in `$literal` never become a root. Rewinds and standbys send replacements, and no pipelines.
- **Samples.** A second model found that `$sample` aborts those servers at a stored `$pt` too, with no literal. `MemberSnapshot.anyId`, `MirrorSamples` and `IdOrder` sent it. With 1,000 such documents, the self-check cost a group its majority in 46 s.
  A `$group`, `$count`, `$replaceWith` or `$sort` after it, or a `$project` before it, aborted 7.0.34 and 8.0.23 all the same. A `$sort` first seemed to help, as the crash before it had reset the count that chooses the random cursor.
  `IdSampler` now uses `find` with `$_startAt` and a projection. We had thought that clustered collections have no record ids to seek, but theirs are bytes, and all three versions start after any bytes. It halves the range of record ids, dropping empty halves, so that a gap or one far id does not draw every sample. A backup has the server sort a collated collection's evenly spaced ids.
  A standby's sample of 16 takes under 40 reads where record ids are dense, and under 2,000 in the other layouts of the test. The halves are even in ids, not in documents, so a clustered collection's parts can be uneven.
- **Left.** The refusal of a document that is also irregular. `FilterJudgeTest` has the expected failure.
- **Cost.** One more round trip for a batch that has such documents, and one pass over the top-level names of each document that is sent.
- **Test.** `FilterIT.theJudgeChoosesWhatARouterFinds`, `UndoIT.oddDocumentsComeBackByteForByte`, `IndexEntriesTest.aServerIsNeverAskedForTheWordsOfADocumentWithItsMetadataNames`, `IdSamplerTest`, `RecentWritesIT.aDocumentIsPickedAtRandomWhateverItsFieldsAreNamed`, `CollectionKindsIT.largeCollectionsWithAFieldNamedAsMetadataAreCopied`.
