# No route restored a collection with a `constraint` validator

Found by a model that wrote none of the code.

- **How it showed.** On 8.3.7 with `featureFlagConstraintValidationLevel`, the backup was done. A load and a restore by files failed, and a rewind left writes blocked.
- **Cause.** Every writer sent `bypassDocumentValidation`, which the server refuses at that level.
- **Fix.** `InsertOptions` leaves it out there, for the standby too. `--id` goes by the live collection's level. A standby makes its copy with the constraint, as `collMod` cannot set one, and makes it anew if the source gives it up.
- **Wrong guess.** That all documents of such a collection pass. `applyOps` stores one that does not. So a load and a standby send a refused batch by `applyOps`, and a rewind loads that collection.
- **Test.** `ConstraintValidatorIT`, which covers an undo too. That never bypassed validation.
