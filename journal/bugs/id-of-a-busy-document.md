# `--id` of a busy document failed after two minutes

Found by a model that wrote none of the code.

**How it showed.** Clients kept updating the document.

**Cause.** Each write conflict ended the leader's whole attempt.

**Fix.** The transaction is repeated at once, for up to 2 minutes, and deletes all its documents in one command.

**Test.** `OnlyWhatIsNamedIT.aWriteConflictDoesNotEndTheLeadersAttempt`.
