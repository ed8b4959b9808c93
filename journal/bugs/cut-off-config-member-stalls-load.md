# A load stalled after a config member was cut off or frozen

Found by a model that wrote none of the code.

- **How it showed.** The restore stayed at "switching", with writes blocked, until the member was back. A secondary was enough.
- **Cause.** Servers read routing tables from the nearest config member. A frozen one never answers, and a cut-off one waits for a time that it never reaches. Every rename waited for such a read.
- **Fix.** While the config primary does not hear from a member, each holder ends the slow lookups on its primary and its router. A member that can be reached is put into maintenance, and the reads that wait there are ended.
- **Wrong guesses.** `dropConnections` leaves a connection that is in use. Elections looked like the cure, but a new primary that has yet to notice the loss gets stuck too: three in a row freed nothing. And `killOp` was thought useless. It works on the loader's own operation, which only `idleConnections` lists.
- **Left.** Other reads of a frozen member end only at MongoDB's limit of 30 s.
- **Test.** `FrozenSecondaryIT`.
