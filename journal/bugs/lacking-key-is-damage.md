# An agent that lacked a key withdrew sound times

Found by a model that wrote none of the code, by reading. Shown in unit tests, not on a cluster.

**Cause.** The checks took an object that no key in hand opens for damage, since those keys had opened the newest records. But while a rotation goes round, one host writes objects
under the new key and another still writes the newest records under the old. `FillSourceCheck` and the compactor gave up a restore's source for the same reason, and `copy` replaced such an object.

**Fix.** That refusal now ends the check, and names the key file. The store itself tells damage to a key id from a lacking key: a key in hand opens the object, or its length is wrong,
or the id is within a byte of one in hand. That covers any one stretch of changed bytes, and one changed byte of the id beside any other damage.

**Cost.** A backup whose own check meets such an object fails with `wrong key`. An object with two or more changed bytes in its key id, a sound length and more damage further on looks the same,
so every agent reports a wrong key for it, and nothing is withdrawn. One new key in four million has an id within a byte of a given older one, and a host that lacks it sees damage.

**Tests.** `LackingKeyTest`, `EncryptedStoreTest.aChangedKeyIdIsDamageBesideOtherDamageToo`, `HistoryAcrossFilesTest.aSourceUnderAKeyThatThisHostLacksIsNotGivenUp` and
`StoreCopyTest.anObjectUnderAKeyThatThisHostLacksIsNotReplaced`.
