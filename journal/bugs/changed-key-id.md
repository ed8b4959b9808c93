# A changed key id was taken for a wrong key file

Found by a model that wrote none of the code, by flipping one bit in an encrypted run's label. Nothing was withdrawn, and later backups were done and unreadable.

**Cause.** An unknown id was a refusal, and the checks looked only for damage.

**Fix.** The id is authenticated, so if a key in hand opens the object under its own id, the label was changed. The self-check also counted an object that no key opens as damaged, which [was wrong](lacking-key-is-damage.md).

**Test.** `EncryptedStoreTest.aChangedKeyIdIsDamageAndNotAWrongKey`.
