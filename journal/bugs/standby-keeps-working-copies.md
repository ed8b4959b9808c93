# A standby kept dropped working collections for a day

Found by a model that wrote none of the code, by reading.

- **How it showed.** After an aborted reshard, a cancelled load or a failed `$out`, the standby kept the working collection like any dropped one. Clients could read it, and `forget` goes by the UUIDs of the real collection.
- **Cause.** The log's entry for a drop has no name, and the mirror did not ask for one.
- **Fix.** A copy goes at once if its collection had a working name when it was dropped. One that took a real name first still stays.
- **Cost.** A step that meets such a drop reads the source's catalog once more.
- **Test.** `StandbyFaultsIT.itKeepsNoCopyOfAWorkingCollectionThatNeverTookARealName`.
