# `verify --time --from` passed a cluster that differed from that store

Found by a model that wrote none of the code.

- **How it showed.** The command had one Azure account, and the agents another with a store at the same address. They summed the large collections against theirs, and the result was equal.
- **Cause.** This request lacked the [landmarks](from-reads-another-store.md) that a restore and a standby carry.
- **Fix.** It has them. An agent that sees another store fails its share, which the command then reads itself. Beside an agent that knows no landmarks, the command reads every share.
- **Test.** `ReadByAgentsIT.theirSharesAddUp`, with two accounts.
