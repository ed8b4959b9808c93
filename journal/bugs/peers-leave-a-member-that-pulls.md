# Finished members were swapped while a peer still pulled from them

Found on 48 shards, by a model that wrote none of the code.

- **How it showed.** A slow member had about 35 s to go when both its peers stopped serving. It had to build the rest from the store, was left behind with no fault, and needed over three more minutes.
- **Cause.** A member was stopped for its swap as soon as it was ready, and that ends its build's process. The holder then waited for the slow member anyway.
- **Fix.** A finished build tells its agent while a peer in reach lacks its stretches. The member puts off its stop until that ends, or until the holder goes on without some member.
  Serving through the swap would cost no wait at all. It was not built, as `mongod` owns the files by then, and the build's heap would stay beside it.
- **Test.** `FilesSimulation.waitForASlowMember`, and `SharedBuildTest.aFinishedMemberIsServingWhileAPeerLacksItsStretches`.
