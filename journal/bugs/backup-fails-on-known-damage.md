# A backup failed on damage that the self-check had just reported

Found by a model that wrote none of the code, once, in a fault run.

- **How it showed.** An image was deleted. The next backup failed on the missing object, instead of copying that group.
- **Cause.** A search for damage returns only what is news. The backup took an empty answer for a whole image, and compared its catalog.
- **Fix.** If the comparison cannot read an object, and the group is by then known to need an image, the backup copies it.
- **Test.** `BackupJobTest.damageThatTheSelfCheckReportsFirstHasItsGroupCopiedToo`.
