# A lost object of a full copy withdrew nothing

Found by a model that wrote none of the code, by removing one run of a copy during which compaction had written a base. Later backups were done and unreadable.

**Cause.** Any base that started after the damaged one counted as the mend. But a copy starts before, and takes over after, a base from its middle.

**Fix.** Damage ends only where every later base is clear of it. A running backup whose image needs lost log asks for another copy in the same situation.

**Test.** `LinesTest.aBaseFromTheMiddleOfACopyDoesNotMendThatCopy` and the one after it.
