# `changes` listed index builds that nobody made, and missed real ones

A model that wrote none of the code found this.

**How it showed.** After `movePrimary` it said that a collection got each index that it always had. And a build was left out if a shard without ranges still had that index from earlier.

**Cause.** Every shard's catalog counted, also for copies that no router shows.

**Fix.** A change counts only on a shard that owned part of the collection then, and is compared only with what other owners got in the span.

**Cost.** One look at the routing tables for each such change, where more than one group has the name.

**Test.** `SearchIT.changesListsEachDdlOnceWithATimeBeforeIt`.
