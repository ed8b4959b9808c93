# `verify --time` cut a collection into ranges by the square of its shards

- **How it showed.** On [48 shards of 2 GB](../the-curve-on-real-machines.md) it had not ended after 85 s, and only the command's machine was busy.
- **Cause.** Four ranges for each share were meant, or 192. But each shard was cut into 192 pieces, and every cut began a range: a computed 9,200. The command read the store at each cut to find an id,
  four at a time, before any agent got work. Each range then asks every shard, in the store and through the router. So it did not hang.
- **Fix.** The shards' cuts are merged, and only every nth is looked up and used. Shares now differ by at most one range.
- **Not chosen.** Cutting each shard into four. With a hashed key all shards would be cut at the same ids, and four shares would have all the work.
- **Test.** `SharedSumsTest`.

Counted once each on `SyntheticWeek` in a store in memory, with 80,000 documents of 1 KB a shard. At that size the least piece of 2 MB holds the old count down. The 48 real shards were not run again.

| Shards | Ranges | The command's requests | The command's MB | The shares' requests |
|---|---|---|---|---|
| 6, before | 146 | 199 | 231 | 623 |
| 6, after | 25 | 58 | 38 | 175 |
| 48, before | 1,922 | 2,386 | 1,902 | 9,510 |
| 48, after | 193 | 455 | 198 | 6,459 |
