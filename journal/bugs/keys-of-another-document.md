# A restore by files gave documents the index keys of others

Found by a model that wrote none of the code. It came with the text and point keys that are made in Java, and was never released.

- **How it showed.** Under `{loc: '2dsphere', status: 1}`, 20 of 10,000 documents had a status of 42 bytes. The restore was done, and `$geoWithin` missed all 20. With other lengths the build crashed, again and again.
- **Cause.** `BsonOutput.toBytes` hands out its own array when that is exactly full. Both makers of keys reuse one, and a batch's keys are held together, so a later document overwrote them. The comparison with the server takes samples, and missed them.
- **Fix.** `clear` takes a new array once the old one has been handed out, so no caller can repeat this.
- **Test.** `BsonOutputTest`.
