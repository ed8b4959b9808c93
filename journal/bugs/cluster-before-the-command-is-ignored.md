# `cutline --cluster URI restore` went to another cluster

- **How it showed.** The test of [`verify`'s refusal](verify-ignores-its-cluster.md) put `--cluster` before the command's name, and was not refused. Every command that takes `--from` ignored the option there, `restore`, `delete` and `forget` among them.
  With `CUTLINE_CLUSTER` set, they worked on that cluster instead.
- **Cause.** The option looked for the top command through the command that it was mixed into. Inside another mixin, picocli gives it that mixin, which has no parent.
- **Fix.** Before any command runs, `Main` hands the value down by the option's name. Two different values are refused.
- **Test.** `MainTest.aClusterBeforeTheCommandsNameIsTheOneThatItUses`.
