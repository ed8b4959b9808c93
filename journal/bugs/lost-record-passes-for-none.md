# A lost record passed for none, though its spare was there

Found by a model that wrote none of the code.

- **How it showed.** A copy lost one erasure, or its withdrawals, and gave what they forbade. A store lost its list of kept backups, and those could not be read. `verify` passed.
- **Cause.** A spare was read only for a record that was listed and damaged.
- **Fix.** Readers of those records, of TTL pauses and of deferrals list the spares too, side by side. The agents write a lost list again from its spare.
- **Not chosen.** Doing so for every folder of versions. The ledger is listed far more often.
- **Left.** A copy that loses a record together with its spare still shows nothing.
- **Test.** `StoreRecordsTest.aRecordThatIsLostIsReadFromItsSpareAndPutBack`.
