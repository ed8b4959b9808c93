# Clients can read a standby's copies

Found by a model that wrote none of the code.

This is open.

- **Cause.** A copy is an ordinary collection in its own database. From any other, the promotion's rename would copy every document.
- **Tried, on 8.0.** Collections named `system.resharding.` or `tmp.agg_out.` are listed and read like others. The server refuses `system.drop.` and an unknown `system.` name, also in `applyOps`.
  No transaction may write to a `system.` collection, so such a name would also cost the mirror its fence.
- **Tests.** The expected failures `StandbyNamesIT.aClientSeesNoCopy` and `StandbyIT.aRefusedClientSeesNoCopy`.
