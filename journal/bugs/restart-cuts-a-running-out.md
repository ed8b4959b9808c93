# A restore by files cut a `$out` short, or loaded the whole cluster for one

Found by a model that wrote none of the code.

- **How it showed.** A `$out` that began during the build lost its working collection at the restart, and on MongoDB 7.0 said ok with part of its documents. One that ran at the start made `auto` load every shard.
- **Cause.** The only check was at the start, for the whole cluster, though each group restarts by itself and hours later.
- **Fix.** The holder looks in its own group's catalog for `tmp.agg_out.*`, and gives no permit to restart while one is there. Each member looks again just before it stops. Only if there is one does `RunningOutputs` ask the cluster whose it is. It ends a `$out` whose target is being restored, drops a collection that nothing fills, and waits for the rest.
- **How long to wait.** For 30 s and as long as a load would take, at 40 MB/s, which is 750 GB in five hours. Then that group alone is loaded. So it never costs much more than twice the better choice. Ending the client's report would be quicker, but its target was to be left alone.
- **Limit.** A `$out` that begins in the moment between the primary's look and its step-down is cut short as by any election. One on a secondary that does not answer is not listed, so its working collection is dropped as if nothing filled it.
- **Test.** `FilesBesideAnOutIT`.
