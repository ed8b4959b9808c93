# Writing text, geo, wildcard and collated indexes

## Problem

A restore by files left these kinds to `createIndexes`, which uses one thread and ends before the switch. On a shard of 750 GB that turns minutes into hours or days.

## Options

A prototype measured these on 8.0, in core-seconds for each GB of documents of about 1 KB, half of it prose. The product's code has not been timed at size.

| Kind | The server builds | The server lists the keys (server + client) | Servers build 8 slices | All in Java |
|---|---|---|---|---|
| Collated | 4 to 5 | 8 + 3 | 13 | 1.0 |
| `2dsphere` points | 6 | 7 + 3 | 14 | 0.9 |
| `2d` | 3 to 4 | 5 + 2 | 11 | 0.5 |
| `$**` | 80 to 101 | 26 + 8 | 87 | 11 |
| Text | 157 to 187 | 60 + 8 | 152 | 31 |
| Polygons | 180 to 211 | 177 + 3 | 217 | not tried |

Only the first column is bound to one core. Listing text keys took 75, 44, 26, 16 and 9 s a GB with 1, 2, 4, 8 and 16 requests at once.

Slices cost more than listing and need scratch space. Libraries in Java do not give the server's bytes: two Snowball stemmers differed on 33 and 62 of 53,372 words,
and collation keys of ICU 57 and ICU 75 agreed on 0.5% of strings.

## Choice

**The server lists the keys of text, geo and collated indexes** (`KeyQuestion`), as typed values that our own encoder writes. Each build thread asks about 256 KB of documents at a time,
cut down to the indexed fields. A collated index asks only about documents that have text there.

**Wildcard keys are made in Java** (`WildcardKeys`). They need no library, the server's answer lacks the entries for array paths, and asking about a compound wildcard index aborts 7.0 and 8.0.
The one method that builds the expression refuses any wildcard.

**The agent asks, not the build.** Questions go over the pipe that the two already share. A connection from the build would need the login, its rotation and the certificates in a second process.
The price is that one pipe carries all the keys.

**All members must get one digest.** So an outage is waited out, a member that is down is replaced by the primary, and only the primary's refusal gives up an index.

**The answer has no multikey flags,** and without them queries give wrong rows and no error. `AskedKeys` works them out from the document and its keys, and witnesses make the server record them.
One case cannot be told from the keys: an array of shapes with no more cells than shapes. That index is left to the server.

## Proof

`IndexKindsIT` compares entries, table formats and multikey flags with the files of 7.0, 8.0 and 8.3, for 28 definitions. `WrittenKindsIT` restores each kind, queries it and validates every member.

## Left

- Points, collated strings and prose could be made in Java, asking only about doubtful documents or new words: the last column above.
- A stopped member cannot be asked, so its comparison of the witnesses' entries passes over the indexes whose keys were listed.
- A wildcard index is left to the server if a document of 24 keys or more has equal numbers of two types at one path.
