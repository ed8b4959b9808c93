# The rebuilds' steps did not run as printed

Found by a model that wrote none of the code, which followed the manual on a cluster with logins.

| What it met | Fix |
|---|---|
| The `roles` command lacked the password and the key file, and the later one did not lower the level | The manual prints the whole command, and names the level |
| With a shard down, `roles` asked for a `--key-file` that it had been given | It asks only if it has none |
| After `rebuild --config`, the backup of step 5 was refused while the agents' own copy ran | The step waits for the lock |
| `status` blamed the oplogs' sizes for that rebuild's gap | If only the config group's log broke, it names the rebuild first. The store does not record which it was |

**Cause.** The tests took these steps through the lab's own helpers, which log in and retry.

**Tests.** `SecuredClusterIT` for the message of `roles`, and `ConfigRebuildIT` for `status`.
