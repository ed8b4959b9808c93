# A write that passed a partial rewind's early block was at no readable time

- **How it showed.** Seed 256 of `RestoreSimulation.AmongClients` failed, and seed 421 once the leader's requests had changed.
- **Cause.** Only a rewind that began with no block made its times readable. In both seeds it repaired one that had left writes blocked, and a privileged client wrote past the block.
- **Fix.** Every partial rewind makes its times readable up to its switch.
- **A wrong guess.** At first the check exempted such a write, as none had been promised. Keeping it took one line.
- **Test.** Those seeds, and the mutant `READABLE_ONLY_WITHOUT_A_BLOCK`.
