# Diffs are judged before documents are looked up

**Problem.** `undo --bad` judged whole documents, so it looked up every key that its span wrote. With 10 bad writes among 10,000 good ones, the plan read 183 MB of a 178 MB image, and the undo 179 MB more.
`changes --bad` passed over diffs of other top-level fields, but read everything where good writes set the same field.

| Option | Those 10,000 | Good writes to the same field |
|---|---|---|
| Pass over diffs that name no top-level field of the filter | No lookups | All looked up |
| Also follow dotted paths, and test the value that the diff sets | No lookups | No lookups |

The second was built, as `Candidates`, for `undo`, `changes` and `diff --field`. The plan now reads 5 MB and the undo 1 MB.

Each clause answers "fails", "cannot begin to match" or "may begin to match". Two answers are too few: in `{a: 1, b: 1}`, a diff that sets `b` to 2 rules the write out though it also sets `a`.
It only chooses what is looked up, and the whole documents are judged as before, so doubt costs time and nothing else. It is in doubt for array edits, removed fields, `$expr`, patterns and collations.
A diff that `applyOps` may have sent need not fit its document, and then leaves null where it descends. So that outcome is tested too.

**Not done.**

- `diff` without `--field`, and `--where`, ask about the document at the span's start, which no diff tells. They still look up every written key.
- The command still makes the plan, so it reads the collection's log of every shard. For agents to make it, they need work that takes no lock, a join of split transactions across their parts,
  and a way to return samples that keeps documents out of the control tables, which an operator's login reads.
