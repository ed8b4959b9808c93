# A low limit on open files killed the build again and again

Found by a model that wrote none of the code.

- **How it showed.** With `ulimit -n 1024` and 300 collections the build died 24 times, while `status` said "building files".
- **Cause.** A batch had 1,000 tables, whatever the limit.
- **Fix.** A batch is sized by the limit, a limit under 1,024 is refused in the plan, and `status` shows why a build was interrupted. To refuse 1,024 as well would have sent those users to a load.
- **Test.** `OpenFileLimitTest`.
