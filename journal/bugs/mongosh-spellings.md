# mongosh's spellings were refused, or taken for strings

Found by a model that wrote none of the code.

- **How it showed.** `--where` refused `Long('7')`, `Decimal128('9.99')` and `new Date("…")`. As an id, `Long('7')` was a string, so `forget` recorded a document that never existed and exited with 0.
- **Cause.** The driver's JSON reader knows the older shell only, and any id that it did not know was a string.
- **Fix.** `bson/ShellJson` respells mongosh's constructors for that reader. An id that starts like a constructor is read as one, or refused. So is `Date(…)` without `new`, which both shells turn into the present time as a string.
  `new Date(2027, 0, 5)` is refused too: the reader takes it as UTC and the shell as local time, so a filter chose other documents than in the shell.
- **Test.** `FiltersTest` and `TypedIdTest`.
