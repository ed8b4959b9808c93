# The simulations misjudged three fresh seeds

Found by `scripts/test --soak`, in 3 of 32,768 seeds.

- **How it showed.** Two said that an object had changed after the bucket went back, "though no sweep deleted it". One said that a group stayed without its members after a restore by files.
- **Cause.** All three were the tests'. In the first, the late delete of a ledger's previous spare landed after the bucket had gone back. In the second, a racing sweep left a hole in the log, and the log's holder rightly removed the link beyond it. In the third, a bad block stopped one member while another was out for a missed restore, and the model had no supervisor and no operator to start it.
- **Fix.** Those two kinds of object may be gone, though never changed, and the check that no time is lost still follows. In the calm, an operator starts such a member, and the group must then recover in full.
- **Wrong guess.** I took the third for an agent that had stopped its member and left it down. A trace of the members' states showed the exit at the bad block.
- **Narrowed,** after a second model found that fix too wide. A spare may be gone only if it was superseded and not yet deleted when the bucket went back. A link may be gone only beyond a swept one that no layer has; any swept link had excused all later ones.
  The operator starts only a member that last exited at a bad block, and only while an arm keeps another down.
- **Test.** `SimulationTest` pins the three seeds. Later changes to compaction moved the first two off their situations, so the narrower rules were tried on them with the code of that day, and a new seed with a hole is pinned.
