# Old disks brought back a shorter `--retain`

Found by a model that wrote none of the code.

- **How it showed.** After a take-over, or unaided with a deployment name, the settings were those of the disks. The next round of retention expired what a later, longer `--retain` had kept, with no question and no grace.
- **Cause.** The retention was in the control tables alone.
- **Fix.** The leading group's log holder notes it in the store within 20 s, and both ways of going on give a longer one back first. It is a new folder of versions, which 0.2.0 ignores and its `copy` takes along.
- **Test.** `OwnerWatchTest.oldDisksDoNotBringBackAShorterRetention`.
- **Not chosen.** Going by how much the store holds would miss a retention that was raised only days ago.
