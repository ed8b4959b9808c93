# `copy` mixed two histories after the bucket was put back

Found by a model that wrote none of the code.

- **How it showed.** The store's bucket went back to before the last run of `copy`, with no version of the ledger in between. A run some hours later said done, and the copy lacked documents. `verify` passed.
- **Cause.** `CommonHistory` compared the link on which the copy ends, and passed if the store had deleted it. The agents had used the same slots again, and the copy kept its own objects under those keys.
- **Fix.** A holder that finds its chain put back ends, and its successor's seal lies at or before the copy's end. Seals are never deleted, so `Chain.hasTurnOf` finds it at any later time, and the run is refused.
- **Tests.** `StoreCopyTest.aStoreThatWasPutBackIsKnownOnceTheLinkOnWhichTheCopyEndsIsGone`, with `aTakeoverAfterTheCopysEndIsNoOtherHistory` as its control.
- **Cost.** A stale seal of a later holder that lands just before the copy's end looks the same, and the copy then needs a new prefix.
- **Later.** [The disks can go back too](copy-follows-disks-put-back.md).
