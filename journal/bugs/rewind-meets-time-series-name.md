# A time series under a collection's old name failed every rewind

Found by a model that wrote none of the code. A collection was renamed and a time series created under its name. Each rewind ended
dirty with writes blocked. Where the server had left buckets beside a collection of their name, a restore dropped that collection.

**Cause.** Told to drop `system.buckets.NAME` by its UUID, 7.0 and 8.0 drop the collection `NAME` if there is one. The rewind had
just put its placeholder there, as only the buckets were listed.

**Fix.** A collection is loaded if a time series holds the name that it must take back. Buckets that lie beside a collection are
dropped by `applyOps`, which goes by the UUID alone. That is in `MongoTarget.drop`, so it holds for every route.

**Test.** `RewindCatalogIT.sortsOutBucketsAndTheirNames`.
