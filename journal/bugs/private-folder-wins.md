# One host's copy of a folder became the store

Found by a model that wrote none of the code.

- **How it showed.** An agent restarted on a fresh copy. `status` blamed its two sound peers, and the next backup existed only in the copy.
- **Cause.** Whoever replaced the token first decided which folder was real, and an agent did so as it started. So did every `init`.
- **Fix.** Agents [vote](../store-identity.md) on the next token, and a new one takes no work before it has had a winner. `init` chooses a folder only for a new address, or with `--take-over`.
- **Wrong guess.** I ended a vote once most agents had voted. At one against one, the copy could win before the third had spoken. The winner itself now needs the majority.
- **Test.** `FolderProofTest`.
- **Later.** An agent that was the only one alive still won with a fresh copy: see [the lone agent](lone-agent-picks-a-copy.md).
