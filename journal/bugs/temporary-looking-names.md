# Collections with some names were left out in silence

Found by a model that wrote none of the code.

- **How it showed.** `tmp.agg_out.monthly` and `config.locales` were in no restore and no message, and a restore of another collection dropped `cutline.staging.notes`.
- **Cause.** Working collections were recognised by the start of their names.
- **Fix.** Whole names are matched: a staging name has a restore's fingerprint, `$out`'s has a UUID, and the server's tables are listed one by one. `tmpXXXXX.renameCollection` cannot be told from the server's own, so a backup names it. A result with too many omissions now counts the rest.
- **Test.** `NamespacesTest`, `UnsupportedIT.oneAmongTheServersOwnIsNamedAndStopsNothing`.
