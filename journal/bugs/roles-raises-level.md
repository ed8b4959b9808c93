# A new password raised a user to `restore`

Found by a model that wrote none of the code.

- **How it showed.** `roles --user ops` without `--level` let an operator read every document.
- **Cause.** The option's default applied to existing users too.
- **Fix.** An existing user keeps its level.
- **Test.** `SecuredClusterIT.aNewPasswordAloneLeavesTheLevel`.
