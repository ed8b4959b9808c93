# One way in for a reader of the past

**Problem.** `ClusterAt.of` gave erased documents, and 13 files had to remember to remove them. Some 50 calls chose among four views of the store. A new reader that forgot either was wrong without a sign.

**Options.**
- One `open(purpose, names, span)`, with a purpose for each caller. Read against the callers, it needed about ten purposes, several with one user. It was not built.
- Filter in the fold, below every reader. The self-check, compaction and a rewind's picture of the live cluster all need the erased documents, and four commands say how many matches they left out.
- Turn the default round, and list the exceptions. Chosen.

**Decision.** `ClusterAt.of` leaves erased documents out. It lists them only when a document is first read, so a reader of catalogs pays nothing. `Reading` has the ways to take a view that several callers had spelled out.
`LayersTest` lists the classes that may see erased documents, withdrawn times or one group's own state. `ReadingTest` is a reader that asks nothing.

**What is left.** A span (`ClusterLog`) still gives erased documents, to the listed classes only. The retry for an election stays in `cli`, as `past` does not know the driver. The source got no shorter.
