# Clients can read a standby's copies

Found by a model that wrote none of the code.

This is open.

- **Cause.** A copy is an ordinary collection in its own database. From any other, the promotion's rename would copy every document.
- **Tried, on 8.0.** Collections named `system.resharding.` or `tmp.agg_out.` are listed and read like others. The server refuses `system.drop.` and an unknown `system.` name, also in `applyOps`.
  No transaction may write to a `system.` collection, so such a name would also cost the mirror its fence.
  A logged rename from `admin`, `config` or another database makes a new table, like the command, and one from `local` is refused.
  A hand-written row in `config.collection_critical_sections`, meant to stop reads through a router, ended the shard's process. That section would hide no name, and a plain replica set has none.
- **So** MongoDB offers a choice between copies that no client sees and a promotion that copies no document. Only logins keep clients out: a standby has none of the source's users before `promote --users`.
- **Dropped collections** keep their copies for a day on purpose, so that a promotion to before a drop loads nothing. Erasures reach those. [Working collections](standby-keeps-working-copies.md) go at once.
- **Tests.** The expected failures `StandbyNamesIT.aClientSeesNoCopy` and `StandbyIT.aRefusedClientSeesNoCopy`.
