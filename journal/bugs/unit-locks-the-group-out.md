# The packaged unit locked a folder's group out

Found by a model that wrote none of the code.

- **How it showed.** Every folder that an agent made stayed at mode `2700`, so the group's commands failed.
- **Cause.** `RestrictSUIDSGID` refuses a `chmod` that names the set-group-ID bit, and one that does not name it clears the bit.
- **Fix.** The unit drops that line.
- **Test.** `FolderStoreTest.thePackagedUnitLetsAnAgentShareItsFolders` reads the unit. No test runs systemd.
