# Old damage let `copy` publish a backup that it could not read

Found by a model that wrote none of the code.

- **How it showed.** `copy` exited with 0, and the copy offered a backup whose image it lacked.
- **Cause.** Any withdrawal for damage in a group excused all of that group's unreadable objects.
- **Fix.** `OfferedTimes` asks whether a time that is not withdrawn needs the object.
- **Test.** `StoreCopyTest.anOldWithdrawalDoesNotExcuseNewDamage`.
