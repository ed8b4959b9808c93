# After old disks, a forgotten document came back at a move

Found by a model that wrote none of the code.

- **How it showed.** `copy`, `forget`, disks from before it, a take-over, and later a move to the copy. A kept backup then restored the document.
- **Cause.** The cluster takes its store's erasures on trust only once, and the old disks said that it had.
- **Fix.** It takes them again at each take-over, by the operator or by the deployment's name.
- **Wrong guess.** I left it to the agents. A model that wrote none of the code moved the store before any had run, so `init --take-over` now does it too.
- **Test.** `OwnerWatchTest.oldDisksLearnOfWhatWasForgottenSince`.
