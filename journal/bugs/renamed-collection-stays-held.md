# A collection that was renamed during a rewind stayed held

Found by a model that wrote none of the code. A job rotated a collection during its partial rewind. The renamed one kept a TTL of
68 years and never balanced again.

**Cause.** The end of a restore sets expiry and balancing only on the collections that have the restored names.

**Fix.** After the switch, a collection that was kept when the rewriting began, was given up since and still exists gets back what it
had then. The store knows that, so no new row is needed.

**Test.** `RewindAmidOthersIT.aCollectionThatIsRenamedAwayGetsItsExpiryAndBalancingBack`.
