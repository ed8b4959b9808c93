# A mistaken `--password` was echoed

Found by a model that wrote none of the code.

- **How it showed.** `roles --password SECRET` said "Unknown options", and quoted both words.
- **Cause.** Stray arguments were hidden only beside an `@`, as in a connection string.
- **Fix.** They are also hidden beside `-p`, `--pwd` and any option that ends in `password`.
- **Test.** `MainTest.aStrayPasswordIsNotEchoed`.
