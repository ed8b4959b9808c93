# `undo --where` replaced another tenant's document

A model that wrote none of the code found this.

**How it showed.** A bad job deleted one tenant's orders, and another tenant then inserted its own under the same ids. `--where` for the first replaced them, with status 0 and no conflict.
`--field` gave them the first tenant's values. In the other order, deleted orders came back. And if both had the id, the chosen one was neither put back nor listed.

**Cause.** All writes to one `_id` made one document, chosen by the first and the last of them.

**Fix.** The history marks an insert whose shard key differs from that of the id's last document, which is how `restore --id` tells them apart too.
If the earlier document has nothing to take back, the new one is judged alone. If it has, the new one's writes count as later ones, so it is listed.
An undo of every write still puts the earlier one back, but whole or not at all: it used to keep the new one's later fields in it. Once an id has been on two shards, each later write is looked at alone.

**Cost.** A client that changes a shard key by a delete and a separate insert gets a conflict in those cases.

**Tests.** `UndoIT.anotherTenantsDocumentUnderTheSameIdIsLeftAlone`. The model of the random histories has the rule too.
