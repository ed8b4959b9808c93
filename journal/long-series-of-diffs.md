# A long series of diffs on one document

## Problem

`bson/Diff` walks a document from its first field for every diff. A document that grows by `$push`, or holds thousands of counters,
therefore cost the square of its updates, on the one thread that folds its key. A model that wrote none of the code found it by restoring such shapes.

## Options

| Option | Verdict |
|---|---|
| Keep a table of offsets beside the flat bytes | Not built. It serves pushes at the end and changes of equal size. Any other change moves the bytes and the offsets behind it |
| A tree with an object for each field | Not built. A document of 16 MB can have over a million fields, and the build has a memory budget |
| Store a whole image after so many diffs | Not built. It changes what is stored, and does nothing for stores that exist |
| **Open only the containers that diffs enter, as tables of places in one heap of bytes** | Chosen: `bson/EditedDocument` |

A larger value goes to the end of the heap. When the heap has grown by half, the document is written out and opened again, which bounds the memory and costs a constant for each byte of diff.

The tables know only plain diffs on containers with no repeated name and no wrong index. A diff is first planned and then applied, so one that is declined has changed nothing
and goes to `Diff`, which stays the only place that knows the server's odd cases. A document whose every diff is declined still costs a walk each.

Opening costs about six walks, so `fold/PostImage` walks the first six diffs, and a small document until 32 KB have been walked. Reading the bytes starts that count again, so a reader of every state pays what it did.
The first guess was two walks. That made three diffs on 5,000 counters two to three times as dear as before.

## Figures

Nanoseconds of one thread's processor time for each diff, through `PostImage`. Three runs each, taking turns, on a busy machine.

| Document and diffs | Before | After |
|---|---|---|
| 1 KB, 1 diff | 512, 558, 576 | 719, 656, 663 |
| 1 KB, 3 diffs | 593, 667, 542 | 638, 597, 542 |
| 1 KB, 33 diffs: just past the change | 473, 509, 610 | 786, 813, 550 |
| 1 KB, 200 diffs | 340, 576, 609 | 670, 690, 459 |
| Pushes up to 10 | 373, 422, 311 | 365, 413, 247 |
| Up to 1,000 | 8,052, 7,861, 7,672 | 1,306, 404, 450 |
| Up to 16,000 | 140,726, 154,731, 146,121 | 4,691, 640, 656 |
| One counter | 271, 345, 240 | 341, 372, 346 |
| 5,000 counters | 25,283, 33,195, 30,335 | 424, 316, 277 |
| The same, 7 diffs: just past the change | 25,077, 29,973, 30,553 | 58,095, 47,294, 50,333 |
| The same, values that change their size | 27,519, 38,699, 36,855 | 633, 625, 536 |
| The same, fields removed and added | 35,906, 42,019, 41,154 | 457, 476, 349 |
| 50,000 counters, 5,000 diffs | 248,591, 305,959, 327,428 | 1,316, 1,539, 1,485 |
| A field in any of 4,000 elements | 71,514, 79,361, 64,916 | 1,064, 756, 726 |
| 4,000 elements, cut off one by one | 37,941, 39,537, 30,881 | 309, 340, 394 |

The worst case is a series that ends just after the document was opened: about twice the old cost. A single diff takes the old path, and three earlier pairs of runs
showed no difference there (628, 609, 577 against 458, 484, 665).

These runs were made before a diff's planned edits were pooled. In a restore of 400,000 increments to 5,000 counters, the build's busiest thread then took 0.6 s, where the finder had measured 90 µs an increment.

`DiffPropertyTest` compares the tables with the plain rules, on odd documents and on diffs that fit. `PostImageTest` compares a series with its diffs taken one at a time.
