# `forget` and `history` failed around late copies and ambiguous updates

Found by a model that wrote none of the code.

- **How it showed.** `forget` said that a collection which a shard had joined with had never existed. It also failed for a document that once had an ambiguous update, and `history` gave no version of one.
- **Cause.** Names were read from the catalogs at each span's start, and what a shard brings is created in no log. The other two read through the withdrawn times, and did not turn back at a document that cannot be folded.
  Two of these were new with the narrower withdrawals, which no longer start a new span.
- **Fix.** A shard's catalog is also read where it joins. Both commands pass over the withdrawn times if the document is in doubt there.
- **Tests.** `ChangedTopologyIT`, `AmbiguousDocumentIT`.
