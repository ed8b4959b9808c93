# Do the server's work on raw bytes

## Problem

The fold has to order ids, apply update diffs, hash shard keys and follow DDL exactly as the server does, at 200,000 operations/s, and
give back the very bytes. Decoding into the driver's objects loses duplicate field names and invalid UTF-8, so that was never built.

## Choices

**Sort keys.** Ids become bytes that compare as the server compares values, so runs need no BSON comparator. Raw `_id` bytes would not
do: a replace can turn a long 2 into a double 2, and it is still the same document. Numbers are keyed by their exact value, as a
whole part and a decimal fraction, so an integer takes 3 to 11 bytes and only fractions pay for `BigDecimal`. Copying the server's own
key format was the alternative; it is far more code, mostly for decimals, and nothing here needs to match its bytes. Collations are
ignored, because the oplog always carries the stored spelling of an id.

**Diffs.** The server shrugs off a diff that does not fit, since it may replay one twice. The fold knows the time of every image and
never does, so a misfit is an error. One thread applied 470,000 to 750,000 three-part diffs a second to a 1 KB document
(`DiffBenchmark`, three rounds, on a shared machine with a load of 50 on 32 cores), so the plain hash map of changes was not tuned.

**Unknown entries** are refused when they are logged, not when they are folded. That costs a new image of one group on the day, rather
than a failed restore a week later. So the decoder knows the fields of `collMod` too.

**Open transactions** are kept as raw entries and decoded twice: once on arrival, to find a flaw before anything is emitted, and once at
the commit. Keeping decoded versions would have needed a second file format for those that go to disk.

## What the real servers showed

`ServerAgreementIT` and `LoggedChangesIT` run seeded values, updates and DDL on 7.0, 8.0 and 8.3. Key order, hashes and diffs agreed from
the first run. The catalog did not:

- `collMod` stores a TTL as a long, where I had assumed the narrowest type.
- For indexes that it makes itself, the server logs a spec's fields in another order than it stores them. That order means nothing,
  so the test now ignores it. The order inside `key` is still compared.
- `collMod` with `timeseriesBucketsMayHaveMixedSchemaData` is logged with no fields at all. I first wrote code to follow the flag, then
  read the oplog and removed both the code and that case of the test. The restore sets the flag when a bucket needs it.
- On 8.3, `$listCatalog` refuses any snapshot from before a `system.views` was created or dropped.
