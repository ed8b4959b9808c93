# A search of a few seconds read the whole oplog

- **How it showed.** In reading, while the queries of the oplog were put into one class. With the end of a second as its bound, a query that returned one entry examined all 718 to 724 in the oplog, on MongoDB 7.0.34, 8.0.23 and 8.3.7.
  The search for a working collection's creation had such bounds, and the log stands still during it.
- **Cause.** Cutline's end of a second has the increment 2^32 - 1. The server seeks only to increments below 2^31, and otherwise scans.
- **Fix.** `MemberOplog` turns such a bound into an equal one with the increment 2^31 - 1. The same query then examined 2 or 3 entries.
- **Test.** `MemberOplogTest.theEndOfASecondBecomesABoundThatTheServerCanSeekTo`.
