# A backup hung on a collated collection of large documents

Found by a model that wrote none of the code.

- **How it showed.** With 300 documents of 12 MB, on a busy machine, a backup stayed at "reading the catalog" for the 200 s that were watched. Without the collation it took 34 s.
- **Cause.** Planning asks for 256 ids in one query. An index with a collation holds no ids, so the server read 256 whole documents. That ran into the query's 3 s limit, which is repeated without end.
- **Fix.** On a collated collection, `IdOrder` asks for only as many ids as 32 MB of average documents have. The same bounds the query that sorts its sample.
- **Cost.** Such a collection may be copied in fewer parts.
- **Test.** `CollectionKindsIT.planningReadsFewLargeDocumentsOfACollatedCollectionAtOnce`.
