# `explain` said that a member which was down had computed

- **How it showed.** A member whose machine was down for a whole restore had the cause `computing`. It was never released.
- **Cause.** That run's record was not kept. Two ways lead there. The time before an agent's first record counted as a slow start, however long it was. And a member that was lost late had computed for longer than it was away.
- **Fix.** A member that begins over 10 s late was absent until then, and an absence of over a fifth of its time is its cause.
- **Test.** `ExplanationTest.aMemberThatWasDownForMuchOfItIsNotSaidToHaveComputed`.
