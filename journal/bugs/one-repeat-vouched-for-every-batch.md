# One early repeat let a member skip those of every later batch

- **How it showed.** A model that wrote none of the code found it by reading. It was never released.
- **Cause.** A member whose store hangs [leaves its repeats to a peer](../checking-one-build.md) that has passed its own. The peer said so from its first agreement on, so it could be the only builder of a later batch, and nobody checked that. The member also waived its repeats before it had cut its builder off. One that ended just then left the count of running repeats at -1.
- **Fix.** The bulletin names the stretches whose repeats have agreed, and one must be in the batch. The builder is cut off first, and running repeats are a set.
- **Test.** `AuditTest`.
