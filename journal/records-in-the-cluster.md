# The store's records, in the cluster too

Either side can go back: a bucket is put back or replaced by a copy, and so are the config group's disks. So neither is always right.

The cluster keeps the withdrawals, exclusions and keep policy with the key and checksum of the version that it took them from. A store that still has that version has only moved on, and the
cluster follows it. That is how `withdraw --reverse`, also with `--from`, stays in force. Any other store is given what it lacks. Withdrawals for damage stay behind, as they are about one store's objects.

Erasures are kept apart, in a collection that the `operator` role cannot read. `forget` may run with that role, so it leaves a request with no ids, and waits for an agent to copy the record.
Agents copy nothing else: an erasure cannot be taken back, and one forged with stolen credentials would follow the cluster to its next store.
