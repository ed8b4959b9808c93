# Deaths of a holder during one index build counted against a restore

Found by a model that wrote none of the code.

- **How it showed.** The lease counted a failed attempt for each death, though the server went on building. Five fail an operation. We showed the count, and did not wait for the failure.
- **Cause.** Progress is bytes or a finished task, and an index build shows neither.
- **Fix.** A successor of a dead holder asks its group whether an index of staging or of the scope is being built. If so, the count starts again.
- **Still counted.** Attempts that end in an error, or a restore would never end beside a primary that completes no write.
- **Test.** `RestoreEndsIT.aHoldersDeathDoesNotCountWhileTheServerGoesOnWithItsIndexBuild`.
