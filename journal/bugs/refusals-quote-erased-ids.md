# Refusals and server errors kept an erased id, or a whole document

Found by reading, by a model that wrote none of the code.

- **How it showed.** An agent's refusal of `restore --id` quoted the id and the shard key in the events, the result and the restore's state, also after `forget`. The server's words for a duplicate `_id`, or for a document that a geo index cannot take, went there too.
- **Cause.** A reason was stored as it came, and nothing can be deleted from the events.
- **Fix.** Refusals quote ids in one form, which `QuotedIds` finds. The events never get them, the state loses them when it is swept, and `forget` takes them out of the results. `ServerErrors` cuts those quotations too.
- **Tests.** `QuotedIdsTest`, `ServerErrorsTest`, `OnlyWhatIsNamedIT` for the events.
- **What is left.** Server errors are cut by their wording, so another that quotes a value would pass. Events from earlier releases stay until newer ones push them out.
