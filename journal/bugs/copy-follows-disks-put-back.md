# `copy` overwrote the only other history

Found by a model that wrote none of the code.

- **How it showed.** The disks and the bucket went back together. A later `copy` said done, and the copy lost writes that nothing else had.
- **Cause.** A seal with a lower token passed for an earlier holder's, but the tokens had gone back too.
- **Fix.** The store must have a link of the very turn on which the copy ends. Copies now get the seals, so that they can show the same once they are a source.
- **Cost.** A store that began as an earlier release's copy lacks old seals, and is refused as the source of a copy that ends before them.
- **Tests.** `StoreCopyTest.aStoreThatWentBackWithItsTokensIsAnotherHistory` and `aStoreThatBeganAsACopyShowsThatAnOlderCopyHasItsHistory`.
