# The order of a capped collection

A document's position was one number: its insert's time, or its image's ordinal. `moveCollection` logs a batch of inserts as one entry, so they
shared a time and came back in `_id` order, from a restore that reported success.
The random mix found it. The log always had the ordinals; a compacted image has room for one number.

| Option | Verdict |
|---|---|
| Add the ordinal to the time, or pack both into 64 bits | An entry of 500 inserts runs into the next entry's time. An increment and an ordinal do not always fit 32 bits |
| Have compaction number the documents, as a backup does | Each piece of a base would need the whole collection sorted, and a draft begun by 0.1.0 would mix two numberings |
| Give the image its insert's time and ordinal | 0.1.0 would then misorder every compacted capped collection |
| **Write the insert, without its body, before the image** | Chosen. It is local to one key, and format 1 already tells a reader to drop it |

## Bases that 0.1.0 compacted

They have no such inserts, so a capped collection without them is read beside the log before the base. We first left it at that, and at the next
compaction writing down what was found. But that can be 336 large layers away, and the log expires as soon as the floor passes the base. What
was not found also got the ordinal 0, which compaction then stored as if it were known.

Now an unknown ordinal stays unknown. The order is *lost* only if such a document shares its time with another, so a collection whose inserts
each had their own entry is never affected.

| What still knows the order | What is done |
|---|---|
| The log before the base | Compaction writes that base again at once, for the same time and with the inserts |
| The database | If a group's newest base lacks an order, the agents start a full backup. Every time after it is exact |
| Neither: times from such a base, whose log had expired, to the next full backup | Every document is given back, and the command fails. These times leave the window within one `--retain` |

The backup is of every group, because that needs no new kind of request, and it puts off the weekly one. Looking costs a fold of the capped
collections in each compacted base when an agent takes compaction over, and in the newest when it first holds the log.

| Option for the lost times | Verdict |
|---|---|
| Succeed, with a warning | Promise 5 allows success only at exactly T, and the order is part of that |
| Refuse | One batch's order would keep a whole cluster from being restored after a disaster |
| Take the order from a later image and the evictions between | Not built. A client's delete looks like an eviction in the log, so it proves nothing once a document of the batch has gone. The failure is needed in any case |
| **Do all the work, then report failure and name the collection** | Chosen. The cluster is not dirty, as no other restore could do better |

The holder that fills the collection notices the tie as it sorts, and saves that with its progress. A check by the leader would fold the
collection twice, and its view of the store might still have a log that the holder's lacks.
