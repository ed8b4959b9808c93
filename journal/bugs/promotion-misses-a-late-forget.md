# A promotion kept a document that was forgotten while it waited

Found by a model that wrote none of the code.

- **How it showed.** `forget` succeeded on the source while a promotion waited for one shard. The promoted cluster had the document.
- **Cause.** A shard's plan read the erasures once, at their first use. That was the naming, unless the shard had first loaded a collection, such as a capped one.
- **Fix.** Each shard reads them anew when it names its collections, and again when it checks the result. A capped copy takes no transaction, so there the deletes are fenced commands. The last search for other clients' writes passes over erased ids.
- **Left.** A `forget` after that check belongs on the promoted cluster, which no longer follows the source.
- **Test.** `StandbyFaultsIT.aPromotionLeavesOutWhatIsErasedWhileItWaits`.
