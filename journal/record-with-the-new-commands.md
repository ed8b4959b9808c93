# A record of clients with every new command

A model that wrote none of the code recorded clients under load and faults at 86fe112b, and judged the record with a checker of its own. That checker caught all nine errors that were planted in it.
There were three runs on MongoDB 8.0, with three groups of three members.

- **Clients** had 55,106 writes acknowledged, with 19,321 transactions, and made 21,350 reads. There were 222 migrations.
- **Commands** were a whole restore by files with a shared build, eight partial restores over all three routes, `--id`, `--as`, all three rebuilds, `drill`, `open`, `explain`, `get`, `history` and `export`.
- **Faults** were 31 kills, pauses, cut-offs and elections, and the loss of a member, a shard and the config group.

Promises 1, 3, 5 and 7 held. Promise 4 held for minorities, and promise 2 was checked only indirectly. Partial restores discarded 220 writes, and `history` listed each.

**Promise 6 was broken once:** [a migration tore a transaction that was not listed](bugs/migration-tears-a-transaction.md). A run on 7.0 also found [a member that could not be rebuilt](bugs/member-rebuild-after-files-on-7.md).
The changes for those two, and [one that was taken back](bugs/shared-index-fetch-stalls.md), came after this record.

Two of its three runs were then repeated at 8cad76cc with the same checker, by an author of the code, one of them without its last step. They had 37,865 acknowledged writes, and no wrong answer or loss.
One `backup --wait-for-lock` failed with a timeout. It began a second after a config member was cut off, and ten after that group had come back from its rebuild. That was seen once, was not explained, and is a known issue.

It did not cover majorities that return, faults of the store, old disks, logins, encryption, retention, a standby, `undo`, DDL under load, large data or 8.3.
