# A database that came back in another letter case stopped a standby

Found by a model that wrote none of the code. The source dropped `Reports` and made `reports`, and the standby's shard followed no further.

**Cause.** The copies of `Reports` stay for a day, so the server refused a copy in `reports`. Once they have gone, each member still keeps the empty database open, unlisted,
and a `create` inside `applyOps` aborts it. Only a restart or a `dropDatabase` closes a database, and that command too aborts the server inside `applyOps`. All of this holds on 7.0, 8.0 and 8.3.

**Fix.** Before a shard's first copy in a database, and before a promotion, `DatabaseNames` removes any other spelling: first its copies, then the database, by a plain `dropDatabase`.
A promotion to before the change therefore loads those collections.

- A `create` with a broken validator finds what the primary has open. It names the rival, and can create nothing however late it arrives.
- A secondary cannot be asked, and may have a database open that a restarted primary has not. So the names that were used are kept in `admin.cutline.mirror`.
- The drop takes no UUID, transaction or token, so no server can refuse a late one. It goes over a connection that is never opened again, whose name is first saved behind the fence.
  While a member lists that connection, nobody fills that database or promotes. While the member is down, nobody fills it.
- The promotion's plan no longer refuses a plain set for the letter case of its own copies.

**What it costs.** An agent that freezes in the moment between that note and the reply is [killed](frozen-sender-holds-up-a-standby.md).
[A member that cannot be asked](late-drop-reaches-promoted-data.md) holds promotions up.

**Tests.** `StandbyNamesIT`, which takes `-Dstandby.version` and `-Dstandby.sharded=true`.
