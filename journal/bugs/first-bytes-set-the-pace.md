# Progress said half an hour left, a minute before the end

Found in the rehearsal for [a day at full load](../a-day-at-full-load.md).

- **How it showed.** A build yielded to clients before its first bytes. Progress said "32m left", and the restore ended 50 s later.
- **Cause.** Once half of the forecast had passed, any share of the bytes set the pace, however small. Without a forecast it did so at once.
- **Fix.** A restore's pace counts from a tenth of the bytes, or from a hundredth after three minutes. Until then the forecast answers, or nothing does.
- **Cost.** A restore that has overrun its forecast below those marks shows no time left.
- **Test.** `RunningTest`.
