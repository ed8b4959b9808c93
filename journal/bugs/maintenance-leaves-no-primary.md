# Maintenance left the config group with no primary

Found by a model that wrote none of the code. No release had it.

- **How it showed.** A restore put a cut-off config member into maintenance. The third member had priority 0. Then the primary died, and the two that were left elected nobody.
- **Cause.** A member in maintenance cannot be elected, and ending it needed a row that was read from the primary.
- **Fix.** Maintenance begins and lasts only while the primary hears from another electable secondary, or the member reaches no majority. A config agent whose member reaches a majority with no primary
  reads the rows from the secondaries, and ends the maintenance that they list. If no secondary answers, it ends any, an operator's too.
- **Wrong guess.** That a secondary always answers. One that has just started fails even `hello` until it has the signing keys.
- **Another.** Sparing the last electable secondary always. Cut off from both peers, it held a restore for over 130 s.
- **Not chosen.** Remembering the row in the member's agent, which may be restarted.
- **Test.** `FrozenSecondaryIT.aConfigMemberInMaintenanceIsElectedWhenNoOtherCanBe` and `theLastConfigSecondaryIsNotPutIntoMaintenance`.
