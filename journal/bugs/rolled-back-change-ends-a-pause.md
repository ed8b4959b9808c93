# A change that was rolled back ended a pause of expiry

Found by reading, by a model that wrote none of the code, after [the undo's like mistake](undo-reads-a-replaced-primary.md).

- **How it showed.** A shard's primary dropped one collection and resumed another's expiry, and died before a secondary had either change. Both pauses and a deferred index had been struck off meanwhile. So nothing would ever expire there, the index would never be built, and `status` had nothing to show.
- **Cause.** They were ended on the word of a plain read. That shows what no majority holds yet, and a replaced primary answers it for 10 s.
- **Fix.** `Terms` notes each shard's election before the read. A row ends only once the same primaries have committed a later write; otherwise the next look decides. That costs one majority write in each shard, when there is something to end.
- **The look for writers.** A partial restore could ask a replaced primary whether clients write to its scope, and then switch without the block. That gave no false success, since the proof after the switch is made durable and names the lost write. But the block would have kept it, so the look now follows a majority write.
- **Sound as they were.** `Leader.durably` covers the live change and the switch, and `StagingOplogWatch` searches up to a time that a majority holds.
- **Tests.** `RollbackIT.noPauseOfExpiryAndNoDeferralEndsForAChangeThatAnElectionUndoes`. `OtherClientsTest.aClientThatWritesToTheSuccessorOfAPrimaryThatStillAnswersIsSeen`, with a made-up primary.
