# The `operator` role could read values and ids

Found by a model that wrote none of the code.

- **How it showed.** The error "language override unsupported" put a field's value into events and logs. An operator could also replace the public key, and open the next id that another typed.
- **Cause.** Errors were cut by form, and a bare value has none. The key was in `cutline.state`.
- **Fix.** `ErrorText` drops the text of an error from a command that carries or reads documents, except for a few fixed phrases. The key is in `cutline.approvals`.
- **Not chosen.** Only the code for a duplicate key. Its index's name is needed, to tell an `_id` from another key.
- **Tests.** `ServerErrorsTest`, `SecuredClusterIT.anOperatorSeesIdsOnlyWithTheStoresCredentials`.
- **Later.** A running operation's bounds and positions were still ids in the clear, and are [now sealed](operator-saw-ids.md).
