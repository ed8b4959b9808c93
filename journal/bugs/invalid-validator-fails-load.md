# A validator that an upgrade made invalid failed the load

Found by a model that wrote none of the code.

**How it showed.** The collection had been dropped, so the validator could not be corrected, and its backup could not be restored.

**Cause.** Staging was created with the stored options.

**Fix.** If the server refuses them and cannot parse the validator, that is left out, and the result names it.

**Test.** `PartialRestoreIT.restoresWithoutAValidatorThatTheServerNoLongerAccepts`.
