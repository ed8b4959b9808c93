# Decode metadata reversibly

## Problem

Documents were raw from the start, but everything that describes them went through the driver's `BsonDocument`. That turns a byte which
is not UTF-8 into U+FFFD, and keeps only the last of two fields with one name. A chunk bound in Latin-1 text then sorted elsewhere than on the
server, and half of 1,000 documents were taken for orphans. A filter `{age: {$gte: 18}, age: {$lte: 65}}` lost a condition.

A probe showed how far it goes: 7.0, 8.0 and 8.3 all take invalid UTF-8 in the names of collections, views, indexes, key fields, users, roles
and even databases. The judge saw none of it, as it read definitions through the same driver.

## Options

| Option | Verdict |
|---|---|
| Keep definitions as raw bytes, and edit them with a raw builder | Not built. Every file that reads or edits a definition would change, and a name would have to stop being a `String`: in `Name`, scopes, plans and control rows. The next `clone()` would bring the fault back unseen |
| Decode only the top level, and leave what is nested raw | Not built. It cures filters and bounds, but not an index's name or a script's code. And `RawBsonDocument.equals` decodes, so two different bounds would be equal |
| Make decoding reversible | Chosen. One class, and seven small edits at the places where bytes become objects and back |

`Lossless` carries a bad byte as a lone surrogate, as Python does for file names, and gives a repeated field a name that ends in a zero,
which BSON cannot hold. Neither can collide with real data. Equality, hashing and `toJson` then tell such values apart with no further work.
A document with any other oddity, such as a regular expression's flags out of order, is found by encoding it again, and stays raw.

The price is one rule: a command goes to the driver through `Lossless.forDriver`. It returns an ordinary command as it is, so a batch of inserts is
not copied. The rule was broken once within the hour, by a new call of `runCommand`, and so a test now checks it.

## What it does not do

The driver writes `$db` itself, so a database whose name is not UTF-8 cannot be addressed. A backup refuses it by name.

## Wrong guesses

- I expected `mongorestore` to lose these things, since its metadata is JSON. It keeps both raw bytes and repeated names, so an export writes them.
- The scope of JavaScript code was left to the driver at first, on the view that the fallback to raw would cover it. It does until the
  document passes through a record, which reads raw documents with the driver.

The judge has its own reading, `Verbatim`, which shares no code and uses another representation.
