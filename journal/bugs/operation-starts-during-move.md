# An operation that started while `init` moved the store hung, or was done without its images

Found by a model that wrote none of the code.

- **How it showed.** A backup or restore took the lock in the seconds before `init` saved the new store. The backup waited for ever on the old store's logs, or was done with an image that only the old store had. A rewind failed with writes blocked.
- **Cause.** `init` looked at the lock, and did not hold it.
- **Fix.** `MoveLock` holds it from before the copy is taken over until the settings are saved. It lapses after a minute. Whoever removes it first rewrites the settings row, so a paused `init` fails its compare-and-set and looks again.
- **Test.** `MoveLockTest`.
- **Cost.** Operations are refused for those seconds, and for a minute if `init` is killed. A scheduled backup is made up afterwards.
- **Not chosen.** An operation of a new kind: `status`, `cancel` and every agent would have had to learn it, and it would not have lapsed.
