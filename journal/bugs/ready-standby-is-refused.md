# A standby said "ready", and its promotion was refused

Found by a model that wrote none of the code.

- **How it showed.** The standby said "ready", and `promote` was refused with advice that could not be followed.
- **Cause.** The source had made a collection with Queryable Encryption, and the leader rehearsed a promotion only every 5 minutes. The refusal was a restore's, and advised `--except`, which `promote` lacks.
- **Fix.** It rehearses whenever a group's metadata has changed, after a rest of five times the last rehearsal's length. The advice says what works on a standby.
- **Test.** `StandbyFaultsIT.itIsNotReadyWhileTheSourceHasWhatNoPromotionCanBring`.
