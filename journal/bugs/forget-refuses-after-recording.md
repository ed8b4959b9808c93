# `forget` said "refused" after it had recorded the erasure

Found by a model that wrote none of the code.

- **How it showed.** A client created a new document under the id meanwhile, and the command advised deleting it.
- **Cause.** It looked for the documents again after writing, to notice a restore that had brought them back.
- **Fix.** It asks the lock and the results whether a restore or an undo has run. That is a refusal before the record, and a failure that says it is recorded after it. A client's new document is another document.
- **Test.** `KeptOutIT.aDocumentThatIsCreatedOnceTheRecordIsMadeIsNoReasonToRefuse`.
