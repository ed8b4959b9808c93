# The cluster knows which backups its store must have

A store cannot report its own wipe, and a copy cannot know of a later hold. So the cluster has a row for each held or kept backup, and for the newest.
A store that goes back or is emptied always loses the newest, so that one stands for the others.

A backup that has left the store's lists is judged by its outcome, an object that outlasts expiry and `delete`:

| The store has | It means |
|---|---|
| Its outcome | It expired or was deleted. A held one that the floor passed before it had bases is lost |
| No outcome, but its time | The store went back. A held backup is entered again, before the next backup can let the floor pass it |
| Neither | It is lost, unless the log is still to reach it, or the cluster has moved to a store that began later |

Not chosen: putting holds into the row of `StoreRecords`. Agents of 0.3.0 rewrite that row without the fields that they do not know.
Nor does a loss end with time: `delete` accepts it, so that no new command is needed.
