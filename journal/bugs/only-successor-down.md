# A primary tried eight times to hand over to nobody

Found by a model that wrote none of the code.

- **How it showed.** With the only other electable member down, writes stopped for 10 s of every 12.
- **Cause.** Whether there was a successor was read from the configuration.
- **Fix.** It has to be a secondary in the primary's status too.
- **Test.** `MongoMemberServerIT`.
