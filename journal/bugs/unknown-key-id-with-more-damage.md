# Damage that took in the key id passed for a wrong key file

Found by a model that wrote none of the code. It overwrote all four bytes of an image object's key id, and 60 bytes further on.
`verify` said `wrong key` and withdrew nothing. The next backup was done and could not be read, and `status` was green.

**Cause.** An unknown id counted as damage only if a key in hand opened the object, or the id was one byte from a known one.
The object alone cannot tell any other id from that of a rotation which this host has missed, and [that must withdraw nothing](lacking-key-is-damage.md).

**Fix.** The store lists its keys: before a process writes, it adds an empty object for each id in its key file. An id that is not listed is damage.
A store from an earlier release has no list until its next write, and that writer's file may be outdated. So the list is believed only by a reader
who holds the key of the newest ledger, or of its spare. The cost is one listing every 30 s in a process that writes to an encrypted store.

Deriving each new id from the first key would need no list, but could say nothing about the ids of earlier rotations.

**Tests.** `EncryptedStoreTest.anIdThatTheStoreNeverHadIsDamageWhateverElseWasChanged`, and the two after it for keys that are only lacking.
