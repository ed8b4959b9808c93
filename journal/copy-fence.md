# The fence of a copy

A cluster that moves to a copy must be safe from a run of `copy` that was paused at any point. The store offers only create-if-absent, so a check before
each write or delete proves nothing.

- A run claims ranges of slots before it uploads, and the cluster starts its chains above them. A late upload, or a late delete of a slot that looked damaged, meets only keys that agents never use.
- A run stores all its links, versions and outcomes as one publication, and commits that with one version of the fence. The cluster closes the fence with the next, and applies the publication itself. A late write then repeats what is there.
- Garbage is found before the commit and deleted after it, so it was garbage before the cluster came.

Skipping link numbers as well, in place of the publication, was dropped: a reader takes a hole in a log for damage, and filling one takes a seal for every two seconds since the last run.

The fence is in `copy/fence`, and not in a top-level folder, because `copy` takes those along, and earlier releases would refuse a copy that has one more than its source.
Agents close it too before their first job, since a copy can become the store with no `init`.

`StoredFormatTest` carries on a copy that release 0.2.0 wrote. That release's `copy`, readers and agents were also run once by hand on a copy with a fence, spare links and notes of excluded writes,
before and after a move to it. They deleted none of those objects and read every sampled time right. Its `copy` does not heed the fence, and is refused only once the cluster has changed the ledger.
