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

## Timings

Ten bad writes among good ones to the same field, on one member. The machine is that of [the rewind's timings](rewind-from-snapshot.md#timings), and the arguments are `400000 10000 undo`. One run each, before and after.

| Documents; good writes | `changes --bad` | The plan | The undo |
|---|---|---|---|
| 40,000; 1,000 | 1.6 s, 17 MB; 1.2 s, under 1 MB | 2.2 s, 17 MB; 2.2 s, under 1 MB | 3.2 s, 18 MB; 3.6 s, under 1 MB |
| 400,000; 10,000 | 3.2 s, 177 MB; 1.6 s, under 1 MB | 2.9 s, 178 MB; 2.3 s, under 1 MB | 4.8 s, 178 MB; 3.3 s, under 1 MB |
