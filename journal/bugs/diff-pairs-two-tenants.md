# `diff` compared one tenant's document with another's

A model that wrote none of the code found this.

**How it showed.** Two shards each had `_id` 1. After three increments, `diff` showed the tenants and prices swapped.

**Cause.** The versions that left and came were paired by their order.

**Fix.** They are paired by shard key (`Succession`), also in `history`, and by shard in the replay of writes.

**Test.** `SearchIT.documentsThatShareAnIdAreToldApartByTheirShardKeys`.
