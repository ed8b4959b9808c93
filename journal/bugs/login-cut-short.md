# A connection lost during a login passed for a wrong password

Found by a model that wrote none of the code, by reading. Shown in unit tests, not on a cluster.

**Cause.** The driver wraps whatever ends a SCRAM login in `MongoSecurityException`, and Cutline took each for a refusal. A command stopped waiting, a restore's commands were not
tried again, an agent took no work until its next proof, and `doctor` said that it cannot log in.

**Fix.** `ServerErrors.isRefusedLogin` looks at the cause. A socket error, or a code that passes, is an outage like any other. Code 18 stays final, as a restore of accounts can remove the waiter's login.

**Tests.** `WaiterTest.outlastsALoginThatIsCutShort` and `ServerErrorsTest.aLoginIsRefusedOnlyIfTheServerWouldSayTheSameAgain`.
