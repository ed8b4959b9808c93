# A command that began before a restore put discarded data back after it

Found by a model that wrote none of the code.

- **How it showed.** A slow `$out` rewrote `shop.orders`, and its client was killed. A rewind said done, and 40 s later all 400 orders had the discarded value again. A `$merge` did the same, and so did a `$out` on a secondary despite `--only`.
- **Cause.** The block fails only a command that writes while it is on. The check for long commands asked only primaries, knew only `$out`, and left a whole restore to the block.
- **Fix.** `RunningWrites` asks every member for whatever writes. `EarlierWrites` ends those whose target is in the scope, before the first live change and again after the last. A `$merge` can begin under the block and read what is about to be discarded, so one look is not enough. A plain write gets 3 s first, so that ordinary clients see no new error. If it came through a router, the router's command is ended too, as an unordered batch would go on.
- **Late kills.** `killOp` has no fence. The leader lists, proves by a write that it still leads, and then ends what it listed. So it never ends a command from after the restore.
- **Wrong guess.** I expected an ended `$out` to drop its working collection. The block refuses that drop, so the restore does it.
- **Not chosen.** Refusing a whole restore: it would throw away the prepared data for a command whose output is doomed anyway.
- **Second wrong guess.** At first only members were asked, as a router that is gone would cost seconds of blocked writes. A model that wrote none of the code then ran one update of 100,000 statements, and thousands of orders went bad after "done": each statement has a new id on its shard, so it seemed to have ended. Routers are now asked too. They are found before the block, and one that stays silent is asked no more.
- **Limit.** A secondary that does not answer in 4 s is passed over, as no restore may depend on one. So is such a router.
- **Test.** `EarlierWritesIT`.
