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

A base that 0.1.0 compacted has no such inserts, but the log before it is kept for as long as the history. So a capped collection without them
is read beside that log, and the next compaction writes down what was found. That read stops with the next base, and once the log has expired the
order within one entry is lost.
