# A store outage turned a restore by files into a load

**How it showed.** After five minutes without the store, a restore dropped its builds and began a load, which waited for the same store. A model that wrote none of the code found it.

**Cause.** A failed read ended the build's process, and the holder counted a silent member as lost, whatever the reason. A load itself failed after two minutes.

**Fix.** The build's reads wait in place, and the member reports the store's error. The limit of 30 minutes is the holder's and not the build's, since one member's expired token must not fail a restore that has its majority.
At the limit the restore fails, and each member moves its build to `cutline.side/kept`. The tripwire now has the same name in every build, so that the next request is equal.
A kept build loses its result first: otherwise a restore to another time could take it for finished without ever comparing the requests.
Any restore gets the same 30 minutes while it works beside the live data, and the usual two once it may be blocking writes.

An outage of 330 s now ends by files after 348 s.

**Tests.** `FilesStoreOutageIT`, `PatientStoreTest`, and `GroupFileSwapTest.aStoreThatStaysAwayFailsTheRestoreLateAndLeadsToNoLoad`.
