# A deferred index came back that a client had dropped

Found by a model that wrote none of the code.

- **How it showed.** The agents were stopped, the build ended, and a client dropped the index. The agents built it again, and restores to later times had it.
- **Cause.** They looked only at the present catalog.
- **Fix.** Before another try they search the oplogs. If every shard built the index and then dropped it, its deferral ends just before the first drop.
- **Wrong guess.** A drop alone proves nothing, as a rewind drops an index that it then defers. My first fix took one drop at a time, and a model that wrote none of it showed that a second index then came back.
- **Left.** Once the oplog has lost those entries the index is built again, which is the safer mistake.
- **Test.** `DeferredIndexesIT.oneThatAClientDropsUnseenStaysAway`.
