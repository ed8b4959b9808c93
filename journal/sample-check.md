# Checking our keys against the target's server

## Problem

The tests compare our index entries with three releases of MongoDB. A cluster runs some other patch release, or another
vendor's build. Reading our files back cannot show a wrong encoder, since it agrees with itself, and `validate` passed
indexes with up to 200 wrong type bits. So each restore must ask the server that will read the files, early enough to do
something else, and at no noticeable cost.

## Options

| Option | Shows | Why not, or why |
|---|---|---|
| Fill a probe collection, `fsync`, and read the member's files | Everything, for edge cases | **Chosen, second.** At first rejected: it forces a checkpoint on a serving member, needs another privilege, and reads files that are changing |
| Start the member's `mongod` on a scratch folder | Everything | A second or more, and Cutline would run a server that nobody allowed |
| After the swap, read a sample through each index | Most | The files are in place by then |
| A pipeline over literal documents, with `$_internalIndexKey` and `$_internalKeyStringValue` | Which keys a document makes, their bytes, and a partial filter's verdict | **Chosen, first.** It stores nothing and needs no privilege. All three releases have both expressions |
| Read staging's own index files while the member is stopped for the swap | Everything, for the few documents in staging | **Chosen, third.** The server has just checkpointed, and each member judges for itself |

None is enough alone. The pipeline shows no type bits or record ids, and refuses descending fields. Staging's files
show all of it, but only when the restore has already committed itself to this route. With those two alone, wrong type
bits or an unknown format failed the restore, in a disaster, and someone had to start it again as a load.

## The first check: fall back

While its members build, each group's holder sends its primary two sets of documents for each index: up to 2,000 from the
start of the collections, and about 120 edge values and arrays at each of the index's paths. Edge cases are tried once for
each shape of index, whatever its fields are called. An index that differs is dropped from staging and built by the
server. If it is the one on `_id`, the collection is loaded. A server that rejects the pipeline counts as differing.

For three indexes and 1,000 documents of 1 KB it took 0.28 to 0.34 s in a new JVM and about 0.12 s in a warm one (three runs
each, on 8.0 over loopback, sending whole documents, and without reading them from the store).

## The second check: fall back on type bits and formats

Beside its build, each member's agent puts the edge cases into a numbered and a clustered collection, each with an
ascending, a descending and a unique index. It sends `fsync`, and reads the files with the code that the swap uses. Any
difference, or a table setting that is not known, has the group's collections loaded.

| Question | Answer |
|---|---|
| Why in `local`, and on every member? | Members can differ during an upgrade. A secondary can write there, nothing reaches the oplog, and no commit point is awaited |
| Is it safe to read a running server's files? | A checkpoint's pages stand until the next has ended, and each address holds its page's checksum. So a reading can fail but not mislead, and it is tried three times |
| What does the checkpoint cost? | The server takes one each minute anyway, and another at the restart. The build does not wait for it |
| Why not fall back for one index? | The probe's indexes are not the collection's. A difference here is in the encoder that all share |
| What if the check cannot be run? | The member goes on without it. The third check is the safeguard; this one only saves the restore |

## The third check: refuse

Staging already held a few *witnesses*: real documents that make the server set the multikey flags. Now the first small
document with each type of value in each field of each index is a witness too. So this sample is drawn from all the data, not
from its start. Before a member takes its files, its agent makes the witnesses' entries and compares them with the
server's own. On a difference it refuses the files, and if too few members are left the restore [loads instead](bugs/refused-files-fail-restore.md).

## Planted faults

`WrongEncoderIT` runs an agent with one line changed.

| Fault | Result |
|---|---|
| Another seed for hashed keys | That index is built by the server. The others are written |
| Every number's first byte off by one | The collection is loaded |
| A long's type bits say double | The collection is loaded. Without the second check, the member refuses its files first |
| Another format version for unique indexes | The collection is loaded |

## Why not every key

A key that is wrong for a value which no sample holds would pass. No such value is known: it has only been shown with a planted fault. `validate` on staging would find it, and the
restore could then [load instead](bugs/refused-files-fail-restore.md). It was timed on 8.0.23, on an overloaded machine, for a million documents in 1.3 GB with two secondary indexes:
12 to 14 s, against 17 s for the server to build those indexes. So it costs most of what writing them saves, on one core for each collection. In the foreground it also holds the
collection's lock throughout, which `cancel` would wait for. It was not built.

Nothing cheaper can close the gap. Only the server's encoder says what is right, and a fault for one value shows only if the server is given that value. So the server would have to make
every key, which is the work that this route exists to spare it. A second encoder of our own would share our reading of the format. What CI keeps is a seeded comparison of generated
documents' keys with those in a real server's files, byte for byte: `ServerKeysIT` and `IndexKindsIT`. `-Dseed` gives other documents.

## False alarms

The first run disagreed on the decimal 9007199254740993.5, and the first guess, a wrong mark byte, was wrong. The server's
files hold our bytes for it. But the expression decodes each key and we have it encoded again, and what comes back is the key
of 9007199254740992.5. A sample with such a value costs a server-built index, and nothing else. The edge cases avoid it.

A second alarm was on 8.3, which refuses a time series' compressed columns as literals, so every time series fell back to a
load. A sampled document now travels with only the fields that the index reads.
