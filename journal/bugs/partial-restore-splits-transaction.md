# A partial restore kept transactions by half

Found by a model that wrote none of the code.

**How it showed.** Transfers between collections of one database ran during `restore --only` of it. The restore said done, and some had one side only.

**Cause.** Collections were renamed one by one with writes going on. A transaction could write to one that was already restored, and to one that was about to be discarded.

**Fix.** [The block](../blocking-a-partial-restore.md), if clients are at work. A transaction that reaches a discarded collection all the same denies success.

**Test.** `PartialSwitchIT.noTransactionIsKeptByHalf` and `aTransactionThatBeginsDuringTheSwitchDeniesSuccessAndTheUndo`.
