# A shard came back empty, and `status` had no finding

Found by a model that wrote none of the code.

- **How it showed.** A shard lost all its disks and was set up again under its name. The agents copied it, so the newest time lacked half the documents, and all was green.
- **Cause.** `status` looked only at today's replica set of each name, whose log had never broken. It took the gap for one that a restore had left.
- **Fix.** `EmptiedShard` compares each stretch of a shard's log with the one before, across replica sets. Another set with no removal between, or an image under a tenth of a last one of at least 1 MB with no restore between, is a finding and an alert.
- **Options.** A command to accept the loss would be one more thing to learn for a rare event. So it is a problem for a day, and then a warning until a whole restore or the expiry of its last good time.
- **Test.** `EmptiedShardTest`.
