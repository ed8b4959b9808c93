# No restore worked after an abandoned promotion

Found by a model that wrote none of the code.

- **How it showed.** One shard had named its part of a collection. After `abandon`, each `restore --from` failed in its switch, as that name was taken.
- **Cause.** `abandon` dropped only hidden copies, and no router knew of the named part.
- **Fix.** Once the shards have stopped, the leader drops the promotion's collections by UUID, with its views, scripts and routing rows (`AbandonedPromotion`). The UUIDs are in the saved catalog summary, so the store may be gone.
- **Not chosen.** A shard that cleaned up by itself could finish while the leader still wrote views. A drop through a router has no fence, and the next standby uses the same UUIDs.
- **Left.** Accounts that `--users` had brought stay, as do the shards' zones.
- **Tests.** `StandbyIT.anAbandonedPromotionLeavesNoPartThatTheRoutersCannotSee`, and `aWriteToANamedCollectionDeniesThePromotionSuccess` for a finished routing table.
