# A large rewind met a damaged object after it had begun to write

The manual admitted this, and a model that wrote none of the code showed it: with 260,000 changed documents and one flipped bit in
the image, the cluster was left half rewound and blocked.

**Cause.** From 250,000 keys on, a shard looked them up while it rewrote.

**Fix.** It still only counts until writes are blocked, as clients would add keys nearly as fast as it looks them up. It then looks
them all up before the point of no return. The lookups no longer overlap the rewrite, so writes stay blocked for longer, and the plan's
estimate adds the two.

**Test.** `RewindOverlapIT.itMeetsADamagedObjectBeforeItChangesAnything`.
