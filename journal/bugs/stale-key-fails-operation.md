# One agent that missed a key rotation failed whole operations

Found by a model that wrote none of the code, by leaving the old key file on one host. That agent looked healthy, took a backup and failed it, and left a restore dirty.

**Cause.** It tried its key on the ledger, which keeps the old key until it next changes. And a wrong key is a refusal, which ends an operation for everyone.

**Fix.** `Readiness` also reads the log's newest link. When an operation's part is refused it tries the key at once, and if that is the fault, only the attempt ends.

**Test.** `StaleKeyIT`.
