# `open` lacked a deferred index, and did not say so

- **How it showed.** A model that wrote none of the code opened a time at which a restore had yet to build a text index. `$text` failed, though `describe` listed the index. It was never released.
- **Cause.** `open` took its indexes from the stored catalog alone, and did not ask `LackingIndexes`.
- **Fix.** The server builds those indexes last. Clients may have written a document that one cannot hold, so a failure leaves that index out, with a remark.
- **Test.** `OpenIT.anIndexThatWasDeferredIsBuiltOrNamed`.
