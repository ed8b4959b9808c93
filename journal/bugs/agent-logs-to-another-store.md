# An agent wrote the log to a store of its own

Found by a model that wrote none of the code.

- **How it showed.** With another Azure account, or a private copy of the folder, one agent held the log and wrote it where nobody read. Backups hung.
- **Cause.** An empty store passed for the cluster's, and no agent compared ids. A folder's proof was consulted only before a claim.
- **Fix.** `StoreWitness` looks for the id or the token before the store is judged or written. When that fails, the agent hands over its leases.
- **Not chosen.** Refusing every store that lacks the id. Backups into an emptied bucket would stop until someone ran `init`.
- **Test.** `StoreWitnessTest`.
