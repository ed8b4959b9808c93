# `restore --id` of large documents killed each leader in turn

Found by a model that wrote none of the code.

- **How it showed.** One 14 MB array of small subdocuments, or 40 documents of 8 MB, ran the config group's agents out of memory, and stopped its log.
- **Cause.** Whole documents were decoded to read their keys, and any number of them were held.
- **Fix.** `RawDocument.decodeFor` decodes only the fields of a key or a TTL. Documents of more than 64 MB in all are refused before any change: reading them inside the transaction would only have moved the failure to the server's cache.
- **Test.** `DocumentKeyTest`, and `OnlyWhatIsNamedIT.documentsTooLargeForOneTransactionAreRefused`.
