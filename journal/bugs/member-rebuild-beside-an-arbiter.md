# A rebuilt member never got its vote beside an arbiter

Found by a model that wrote none of the code, on a shard with a primary, a secondary and an arbiter. The member caught up in 20 s. The rebuild then held the lock for ten minutes, and failed.

**Cause.** One reconfiguration gave the vote and the priority. The server refuses that where the old voters' majority needs no second copy of the data, since the new member could be elected without committed writes.
The leader retried every error alike.

**Fix.** The vote comes first, and the priority in a second change, in every shard. A configuration that the server rejects ends the rebuild at once, and so does a missing privilege.
A change that lost a race has the same error code, so a rejection counts only if the configuration's version is still the one that was read.

**Test.** `MemberAdmissionIT`.
