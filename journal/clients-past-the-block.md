# Clients that the write block does not stop

## The problem
In an operator's trial, a script logged in as root updated one document twice a second. A 3 s restore saw its write in the proof, ended
dirty, and kept every other client blocked. The error named nobody, and the only way out was another restore.

## Options

| Option | Verdict |
|---|---|
| Refuse while any privileged user is connected | Not built. An administrator's idle shell is normal during an incident |
| Refuse if one has written lately | Not built. The mistake that is being undone is often such a write |
| Repair the write and prove again | A rewind already does, for five rounds. It cannot end while the client goes on |
| Watch the oplogs under the block, before the point of no return | Chosen. Three sightings refuse the restore and lift the block |
| Treat a later document write as a failure that is not dirty | Chosen for what the watch misses. The state is T with that write on top, which it would be a moment later anyway |
| Call that a success | No. A write to a collection before its rename is discarded and one after it is kept, so no single instant is exact |

The watch costs one oplog query a shard. It waits (2.5 s of quiet) only if it saw a write, or if a privileged user wrote in the 5 s before the
block. The oplog has that for retryable writes: `lsid.uid` is the SHA-256 of `USER@DB`. The same digest picks the writer out of the routers'
connections, which give its address and application. A client whose writes are not retryable gives no such hint, and all privileged connections are then listed.

## Clients among a partial restore
An application's insert makes a collection again as soon as the switch has dropped it. Under a name that T does not need, that is just a
later write. Under one that T needs, the leader lists again and replaces it, and after three tries it blocks writes.

- Wrong guess: that a retry could repeat the old drop beside the new one, since each names its UUID. On 8.0 the newcomer survived that, and went
  once the old drop was left out. As far as I can tell, the server joins two drops of one name and gives both the first one's answer.
- The server let buckets be renamed beside a plain collection of the same visible name, so the check goes by visible names.

## Left
A change to a definition, or to staging, in the seconds of the switch still ends dirty. After `accept-dirty`, a drop that the failed switch
sent and that is still on its way names a UUID which is still live, and nothing stops it.

Without logins, Cutline's own commands pass the block by the internal field `mayBypassWriteBlocking`. With logins they pass by privilege.
