# When a partial restore blocks writes

A write to the scope between the time for undoing and the last rename is discarded, and is at no restorable time. Its transaction may also
be kept in a collection that was renamed earlier. Only stopping such writes prevents both, and MongoDB has one block, for the whole cluster.

| Considered | Why not |
|---|---|
| Always block | Most partial restores are of something that nobody is writing to, and the rest of the cluster would pay each time |
| A validator that refuses everything | It lets deletes through, and changes the state that an undo goes back to |
| Rename the old collections away first | The next insert creates the collection again |
| Move the time for undoing up to the rename | It serves one unsharded collection only. Shards rename one after another |

None of these was built. The leader looks in the oplogs for writes to the scope: in the last 10 s once it has prepared, and since the time for
undoing once it has planned. If it finds one it blocks, and takes that time again. Writes from before the restore began do not count, as
they are often the damage. A client that begins after the second look is not stopped, but is found afterwards, and the result says so. Its writes [stay at their own times](bugs/quiet-switch-loses-writes.md).

The cost falls on a restore whose scope is in use: every write of the cluster fails with error 371 during the switch.
A large rewind [blocks only its last round](rewind-among-clients.md).
