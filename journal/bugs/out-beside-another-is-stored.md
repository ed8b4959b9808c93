# A `$out` to an excluded collection was stored if it ran on a secondary, or beside another

Found by a model that wrote none of the code.

- **How it showed.** The agent warned that it could not tell, and the store's objects held the documents.
- **Cause.** Only the primary was asked for its operations, and they were believed only if all had the same kind of target. A slow server or an election also used up the 3 s.
- **Fix.** `RunningCopies` asks every member. A `$out` on the primary shows its working collection as its `ns`. One on a secondary sends its inserts in its own session, which names the sender.
  The rest go by `StartOrder`: a collection that exists before an operation begins is not that one's. `ServerDestinations` gives up only after 20 answers, or 30 s.
- **Tests.** `ServerDestinationsIT`; `KeptOutIT.norBesideAnAggregationWhoseOutputIsKept`.
- **Cost.** One `$currentOp` on each member for each look. With no primary, the log waits up to 30 s at such a collection.
- **Wrong guesses.** "The server never shows both names at once": 7.0, 8.0 and 8.3 all do on a plain primary. `microsecs_running` stops after an operation's own insert, which made it seem to begin ever later.
  Asking only the members that the primary calls `SECONDARY` missed one just after the set had started.

Those that still cannot be told apart have [their own entry](out-in-doubt-is-stored.md).
