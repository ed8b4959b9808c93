# A database that comes back in another letter case stops a standby (open)

Found by a model that wrote none of the code. The copies of a dropped `Reports` stay for a day, so the server refuses a copy in `reports`. `StandbyNamesIT` is the expected failure.

Two ways out were tried by hand, and each aborts the server, on 7.0, 8.0 and 8.3: a `create` in `applyOps` after only the old collections were dropped, and a `dropDatabase` in `applyOps`.
So it takes a plain `dropDatabase`, which has no fence yet.
