# A restore by files showed documents to operators

A model that wrote none of the code found the first of these. The rest came from reading every message of the build and the index checks.

- **How it showed.** After a restore by files of a collection with a collated index, the events and the agent's log named a document by its `_id`. `forget` cannot take that back.
- **The same mistake elsewhere.** The trial of index keys and the comparison of stored entries printed keys in hex. A duplicate key named its document, in a build and in a load. A rewind printed a key that the store lacked, and a build printed a range's bound.
  A server's error that did not pass through `ServerErrors.judge` kept its whole reply, with `keyValue` and `errInfo`. Worst, the multikey witnesses, whole documents of up to 64 KB, lay in `cutline.state` for the length of a restore.
- **Cause.** The earlier fixes cut known sentences at two callers, so each new message started out unsafe.
- **Fix.** None of those messages holds a value now. `DocumentValues` cuts by form, not by wording, and sits where all text passes: every command's error (`Server.send`), every event, and the standard error of agents and builds.
  The witnesses are in `cutline.documents`, which the existing roles already close to an operator.
- **What lost.** Cutting every string of a control row: rows also hold names and typed filters, and one that contained a brace would have been changed into another. Cutting every brace: advice and index definitions need theirs.
- **Cost.** A duplicate key no longer says which document it is.
- **Tests.** `FilesSparedIT.noValueReachesAnOperatorOrALog` searches every row that the tables ever held. `DocumentValuesTest`, `ServerErrorsTest`, and a rule in `LayersTest` on who may print BSON.
- **What is left.** A bare number or string in a server's sentence has no form to be known by. An undo's conflicts and the ids of a `restore --id` are shown to operators on purpose, and `forget` removes them.
