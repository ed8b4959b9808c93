# An `operator` could read ids in the control rows

That role must read no user data, but it reads `cutline.state`. That held an undo's conflicts, filters and the bounds of its parts for weeks, and the request, refusal and undo point of a `restore --id`.

| Option | Outcome |
|---|---|
| A table that the role cannot read | An operator with the store's credentials, who can `get` any document, could no longer list conflicts or run `forget` |
| Objects in the store | Versioning would keep ids beyond `forget`, a move would lose them, and `restore --from` may have no store to write to |
| One shared key | A cluster without a store has nowhere to hand it to the command |
| Seal them with a public key (Tink's HPKE) | Chosen. The rows, their expiry and `forget` stay as they were |

The private key is in `cutline.erasures`, which every agent could already write. It goes to the store only when an `operator` asks, and only by the log's holder, so never to a store that the role has chosen.
The bounds of an undo's parts and its workers' positions are sealed too. An earlier agent would take a sealed part for the whole collection, so such an undo needs writer version 3.

So are the keys that a load and a rewind have reached. They go in a new field, and an earlier agent that takes over starts that collection or pass again, which is always safe.

**Left.** Rows from before the upgrade stay as they are until they expire, as do the filters and bounds of an undo that runs beside older agents.
The role can write the rows, so the public key is kept elsewhere. In a row, one operator could replace it and read what another typed next.

**Test.** `SecuredClusterIT.anOperatorSeesIdsOnlyWithTheStoresCredentials`, `UndoListTest.theRowsShowNoId`, `UndoRequestTest.theRowOfARunningUndoShowsNoId`, `FillTrackerTest`, `RewritePositionTest`, `SealingTest`.
