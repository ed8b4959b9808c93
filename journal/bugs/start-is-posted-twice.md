# "started backup" was posted twice

Found by a model that wrote none of the code.

**Cause.** Several agents try to start a tick's backup under one id. One that found it running took that for its own repeated call, and posted too. Only one backup ran.

**Fix.** It posts only if the lock has its own starting time. Posting only after taking the lock would lose the line where the reply was lost.

**Test.** `TicksTest.aTickThatTwoAgentsStartIsPostedOnce`.
