# A late arm could stop a slow member after its restore had failed

Found by an exhaustive search of a model of the protocol, once that let the arm leave a slow member with a confirmed checkpoint. It was not seen on a server, and the model is not in this repository.

- **How it showed.** A holder decides to arm without a slow member, and stalls. The restore is cancelled, and staging is dropped. The arm then lands before the tripwire's drop.
  The slow member exits at it, with a checkpoint that has no staging to take files into, so it needs an initial sync. If one of its peers is lost too, the shard stays stopped.
- **Cause.** A failed restore dropped staging first and its tripwire last. A group that gives up already did the reverse.
- **Fix.** `RestoreFinisher` drops the tripwire first. The search then passes its 7.6 million states, with one restore and one fault beside any number of crashes.
- **Test.** `RestoreFinisherTest`.
